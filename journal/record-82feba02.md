# The record of 82feba02 under faults

By a model that wrote none of the product. It had added [six clauses](record-e698c4ba.md#what-the-checker-missed) to the checker, which reported nothing in any run.

No check found a lost write, a key saved twice or a wrong answer. One run failed for three slow calls. In another the judge crashed, so **that record was not checked to its end**.
No seed was run twice, and every finished check caught all its planted errors. Later commits, such as the fixes of W301 and C344, were in no run.

Each run had ten cores, which it saturated, and `-XX:MaxRAM=12g`. The check of the run before took one of them, and the machine's load was 45 to 130 on 32 cores. So these runs say little about the promises of time.

| Seed | Program | Calls | Faults that ended, in order | Result |
| --- | --- | --- | --- | --- |
| 5200002 | `run.py --seconds 250` | 295,060 | `resize_log_group` (to five), `power_sets_clocks_back`, `old_disk_then_writer` + `relay_cut_from_storage`, `jump_standby_clock_then_lose_writer` + `freeze_indexers`, `power_everywhere` | Passed |
| 5200003 | `run.py --seconds 220` | 245,086 | `replace_lost_member_and_lose_new_one` + `stop_peer`, `empty_disk_then_writer` + `pause_relay`, `spoil_running_writer_files`, `late_retry_across_failover`, `writer_loses_large_packets`, `kill_everything`, `restart_peer_beside_stale_relay` + `pause_relay_for_long` | Passed |
| 5200004 | `run_rights.py --seconds 140 --rate 150` | 66,271 | `pause_zone`, `late_retry_of_paused_peers`, `hand_over_and_lose_both`, `cut_zone_one_way`, `kill_writer`, `late_retry`, `isolate_writer`, `lose_every_relay`, `lose_feed_then_both_within_takeover` + `kill_relay` | Failed. Two `READ_FAILED_BETWEEN_FAULTS` and one `OVERDUE` |
| 5200005 | `run.py --seconds 50`, with `-Dvarve.unindexedBytes=6000000` | 59,258 | `lose_indexers_for_long` + `pause_relay_for_long` | Passed, with 7,029 `overloaded` |
| 5200006 | `run_values.py`, 80 s | Not known | Not known | Failed. The judge crashed |
| 5200008 | `run.py --faults failover` | Not known | None | Stopped after 30 s, to free the cores for tracing 5200006 |
| 5200010 | `run_values.py`, 70 s, with the judge mended | 13,888 | Ten kills and pauses | Passed |
| 5200011 | The same, 60 s, beside the trials below | 5,116 | Six kills and pauses | Passed |

Every group of faults had at least one that ended, and those chosen were ones that the record of e698c4ba had not reached, where there were any. No failover was timed, and the log group never shrank.

## The failures

- **5200004 is the product's, and is slow but not wrong.** It resembles C24, and was not repeated. The two reads timed out in the load's first nine seconds, on cold JVMs, while the client itself stood still for about 2 s.
  The overdue write was in `peer-4` when that was paused for 12.6 s. It got `unknown-outcome` 3.4 s after the waking, where 2.9 s were allowed. About 200 calls had waited for that peer, and its log has many queries of 2 to 3 s then.
- **5200006's crash is the harness's.** A pull by id gave null, which the manual allows for an entity with no facts at that basis, and which `values/judge.py` did not expect. It had reported nothing before that.
  The record is held only in memory, so **that reply's basis is unknown, and it is not proved that the null was right**.
  Most likely it was: the load starts as soon as one peer has acknowledged the entities at t = 3, and a read that asks for no basis may go to the other.
  In trials of just that on busy cores, the other peer first answered null at t = 0 or 2 in all six new clusters, three of them with that peer briefly paused, and never at t = 3. On idle cores, in one trial, it had t = 3 at once.
  The judge now takes null as no facts, and holds that against the model. 5200010 and 5200011 had no such pull.
- **5200002 passed narrowly.** After `power_everywhere` a writer was back in 19 s, but the cluster took 110 s of the 120 allowed to be whole. Which node held that up was not traced.

## The simulation

Seeds 1 to 10,000 all passed on this commit. C334, C336, C337 and C338 explain the 17 that failed on 94398690. `--growth` and `--zones` ran only for the seeds of CI.

## A trial of the new clauses

Seed 5200001 ran on 12b4b150, with `--rate 100 --seconds 15 --alone --faults kill_writer --no-watchers --no-import`, on four cores that others shared. It failed, with 53 `READ_FAILED_IN_FAILOVER` and two `NO_RECOVERY` in 31,268 calls.
The client itself stood still for 7 s, so the trial was starved. Its start had no call in which to plant 29 of 87 errors. The ten new ones were all caught in a longer stretch of the same record.
