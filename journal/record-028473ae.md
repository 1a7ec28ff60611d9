# The record of clients' requests at 028473ae

By a model that tested the clients, and wrote none of the code.

The independent check of the promises, one group at a time, on ten cores that it saturated. The machine's load was 65 to 170 on 32 cores. Each run's exports, restores and check
shared the cores with the next run, and my own small trials, with a build of two minutes, ran beside the first three. So times are rough.
**The last three groups had less than the 300 s that were asked for,** to meet the deadline. No group but `members` and `late` is known to have got through all its faults.

**No run reported a lost write, a wrong answer, a key saved twice or a node's exit.** Seven of the ten runs were not clean: their reports are of time and availability.

| Arguments | Last line | Reports |
| --- | --- | --- |
| `--seed 71001 --seconds 300 --faults writers` | 12 violations (READ_FAILED_IN_FAULT) in 228490 calls, 66506 transactions and 17 faults; 49 of 49 planted errors caught | 12 `READ_FAILED_IN_FAULT` |
| `--seed 71002 --seconds 300 --faults storage` | 4 violations (READ_FAILED_IN_FAULT) in 286377 calls, 108324 transactions and 4 faults; 49 of 49 planted errors caught | 4 `READ_FAILED_IN_FAULT` |
| `--seed 71003 --seconds 300 --faults members` | 0 violations in 325484 calls, 126226 transactions and 14 faults; 49 of 49 planted errors caught | None |
| `--seed 71004 --seconds 300 --faults late` | 0 violations in 284718 calls, 101714 transactions and 16 faults; 49 of 49 planted errors caught | None |
| `--seed 71005 --seconds 300 --faults readers` | 17 violations (READ_FAILED_IN_FAULT, OVERDUE) in 273090 calls, 111898 transactions and 20 faults; 49 of 49 planted errors caught | 10 `READ_FAILED_IN_FAULT`, 7 `OVERDUE` |
| `--seed 71006 --seconds 300 --faults disks` | 16 violations (OVERDUE, RELAY_NOT_REJOINED) in 247078 calls, 83073 transactions and 14 faults; 49 of 49 planted errors caught | 15 `OVERDUE`, 1 `RELAY_NOT_REJOINED` |
| `--seed 71007 --seconds 180 --faults clocks` | 119 violations (READ_FAILED_IN_FAULT, OVERDUE) in 137298 calls, 54702 transactions and 12 faults; 49 of 49 planted errors caught | 118 `READ_FAILED_IN_FAULT`, 1 `OVERDUE` |
| `--seed 71008 --seconds 100 --faults sizes` | 0 violations in 86653 calls, 28523 transactions and 1 faults; 49 of 49 planted errors caught | None |
| `--seed 71009 --seconds 100 --faults network` | 4 violations (READ_FAILED_IN_FAULT) in 92568 calls, 26377 transactions and 5 faults; 49 of 49 planted errors caught | 4 `READ_FAILED_IN_FAULT` |
| `--seed 71010 --seconds 20 --faults jump_writer_clock+stop_relay --no-watchers --no-import` | 6 violations (READ_FAILED_IN_FAULT) in 39866 calls, 12294 transactions and 2 faults; 49 of 49 planted errors caught | 6 `READ_FAILED_IN_FAULT` |

The faults that each run reached:

- 71001: wake_writer_after_successor_commits + stop_relay; lose_both_transactors; hand_over_and_lose_one + kill_indexer; hand_over_and_lose_both + relay_cut_from_feed; lose_feed_then_both_within_takeover; lose_writer_until_writes_go_on; writer_cannot_call_storage; isolate_writer + stop_peer; stutter_writers; spoil_standby_files_then_lose_writer; lose_both_within_takeover; lose_both_transactors_for_long + starve_readers
- 71002: cut_keeper_then_two_empty_disks; random_one_way_cuts; lose_minority_until_writes_go_on; restart_all_in_turn
- 71003: replace_member_and_lose_writer; replace_member_and_lose_another + freeze_indexers; replace_lost_member_and_lose_new_one + indexer_cut_from_storage; replace_member_and_lose_another; replace_lost_member_and_lose_new_one + stop_relay; replace_member_and_lose_writer + restart_peer_beside_stale_relay; replace_member_and_lose_writer + lose_every_relay; replace_member_and_lose_another + kill_peer
- 71004: late_retry_across_failover; late_retry_in_pipeline; late_retry_of_paused_peers; late_retry; late_retry_in_pipeline; late_retry_across_failover; late_retry_of_paused_peers; late_retry; late_retry_in_pipeline; late_retry; late_retry_across_failover; late_retry_of_paused_peers; late_retry_in_pipeline; late_retry_of_paused_peers; late_retry_across_failover; late_retry
- 71005: relay_cut_from_storage + pause_peer_for_long; starve_readers + kill_indexer; resize_relay + stop_peer; fill_shared_memory; relay_cut_from_feed + pause_relay; stop_relay; isolate_relay_host + starve_readers; kill_peer + isolate_peer_host_for_long; pause_peer_for_long + kill_relay; pause_relay_for_long + relay_cut_from_feed; indexer_cut_from_storage + restart_peer_beside_stale_relay
- 71006: fill_disks_in_turn + starve_readers; power_while_catching_up + pause_peer_for_long; power_everywhere; power_in_storage_alone + indexer_cut_from_storage; hang_one_disk; fill_read_log + fill_shared_memory; kill_one_disk; fill_one_disk; hang_read_log + stop_relay
- 71007: jump_writer_clock + stop_relay; jump_reader_clocks + starve_readers; jump_minority_clocks; jump_standby_clock_then_lose_writer + fill_shared_memory; jump_transactor_clocks + restart_peer_beside_stale_relay; restart_with_wrong_clock; jump_writer_and_minority_clocks + relay_cut_from_feed
- 71008: resize_log_group
- 71009: writer_loses_large_packets; reset_writers_connections; one_storage_node_loses_large_packets; reset_connections + isolate_peer_host_for_long
- 71010: jump_writer_clock + stop_relay

## The reports

| Report | Judgement |
| --- | --- |
| `READ_FAILED_IN_FAULT`, 12 in 71001 and 10 in 71005 | All are checkpoints that timed out with both indexers up. A notary signs one at a time, and since S18's fix a checkpoint took 0.4 to 0.7 s at the median here. It led to **C72**, which repeats with one indexer paused and passes on 0.4.0. That these 22 have the same cause is my inference, and 71009 suggests a second one |
| `READ_FAILED_IN_FAULT`, 4 in 71002 | Worklists timed out on peer-4 and peer-5, about 3 s after their rolling restart. The record of 0.4.0 has the same. Probably cold JVMs on busy cores, but P34 says that no read fails. Not traced |
| `READ_FAILED_IN_FAULT`, 118 in 71007 | Timeouts on all seven peers. 106 began within nine seconds, 24 s after the writer's clock was put right. The clients themselves stalled for up to 5.7 s, and 71006's exports and restores were on the same cores. Probably my overlap |
| `OVERDUE` in Java, 7 in 71005 and 9 in 71006 | Every one is a query as of a date. `App.java` first calls `db.t()`, which looks the date up under its own 5 s, and the checker allows only for the query. None passed the sum of the two. I left the checker as it is |
| `OVERDUE` over HTTP, 6 in 71006 and 1 in 71007 | Six came while ten processes and four busy loops shared one core: up to 12.1 s of 5.4. One took 5.6 s of 5.4 on a peer that was starting after the loss of power. Near C24 and C25 |
| `RELAY_NOT_REJOINED`, 1 in 71006 | peer-2 left relay-2 when storage lost power, for the second time in 45 s, and was not back 56 s later, 32 s after every node was sound. It fits the rest of up to 82 s that C34's fix keeps. docs/read-path.md says 10 s for a relay that comes back. Seen once, and not repeated |
| `READ_FAILED_IN_FAULT`, 4 in 71009 | Checkpoints again. In one, both indexers' connections "went silent", which a queue in the notary does not explain: on saturated cores the indexers themselves may stand still. Not traced |
| `READ_FAILED_IN_FAULT`, 6 in 71010 | This repeats the fault of 71007 beside only one checker. The 118 timeouts did not come back. One query timed out just as the relay stopped (near C25), and five checkpoints failed as above |

## Changes to the harness

| File | Change |
| --- | --- |
| `late.py`, `record.py` | A refused swap is sent anew with `attempt` 1, over HTTP only. Held copies and retries give none |
| `workload.py` | The `actual` of a `refused-before` is not taken for a register's value |
| `check.py` | The new reason `refused-before` is true only over HTTP, with the right `expected` and `actual`, and if an attempt of the same request with that number was told a conflict, or could have got one by the model. It must still be final. No error is planted for this rule, and it does not demand that the request would pass now |

## Each promise

"Held" means that these runs or trials gave no report of that kind. It does not clear the known issues, whose triggers they lack.

| Promise | Result | How |
| --- | --- | --- |
| P1 | Held | Every acknowledgment against the final log, all runs |
| P2 | Held, thinly | Three losses of power, full, hung and dead disks, 71006 |
| P3 | Held, thinly | Two disks emptied in turn, 71002; lost members, 71003. No old or damaged log disk was reached. Not the trigger of L16 |
| P4 | Held | The final log replayed on the model, and real-time order, all runs |
| P5 | Held | A replaced writer was woken in 71001; failovers in 71004 |
| P6 | Held | The final log replayed on the model, and real-time order, all runs |
| P7 | Held | The final log replayed on the model, and real-time order, all runs |
| P8 | Not checked |  |
| P9 | Held | The final log replayed on the model, and real-time order, all runs |
| P10 | Held | Rising instants in all runs; seven faults of clocks in 71007. Not `jump_every_clock` |
| P11 | Held | Rising instants in all runs; seven faults of clocks in 71007. Not `jump_every_clock` |
| P12 | Held | The final log replayed on the model, and real-time order, all runs |
| P13 | Held | Every read against the model, and answers asked again, all runs |
| P14 | Held, in part | The load's renames and changes of index, cardinality and uniqueness. `values.py` was not run |
| P15 | Held | Every read against the model, and answers asked again, all runs |
| P16 | Held | Every read against the model, and answers asked again, all runs |
| P17 | Held | Every read against the model, and answers asked again, all runs |
| P18 | Held | Every read against the model, and answers asked again, all runs |
| P19 | Held | Every read against the model, and answers asked again, all runs |
| P20 | Held | All three kinds of peer, with faults of relays in 71005. Eviction was not forced |
| P21 | Held | Second pages against the model; my own 350 queries and 120 histories, paged against their whole answers |
| P22 | Held | `STREAM_NOT_WHOLE`, and rows against the model |
| P23 | Held, in part | The record's four queries, and about 100 odd spellings of values in JSON and EDN. No test of the grammar |
| P24 | Held | All runs. P27 with `attempt` 1, as the manual now asks. My own resends after changes of schema |
| P25 | Held | All runs. P27 with `attempt` 1, as the manual now asks. My own resends after changes of schema |
| P26 | Held in the runs | Attempts held in the network, in peers and in pipelines, 71004. Not the open rest of W17 and W18 (a changed request, or 8,192 refusals) |
| P27 | Held | All runs. P27 with `attempt` 1, as the manual now asks. My own resends after changes of schema |
| P28 | Held | `UNEXPECTED_ERROR`; my own 11,000 calls with odd fields gave no 500 |
| P29 | Not checked |  |
| P30 | **Not held** on starved cores | `OVERDUE` over HTTP, see above. The Java reports are two reads counted as one |
| P31 | Held | 52,618 held reads in failovers, 71001, and no `READ_FAILED_IN_FAILOVER` |
| P32 | Held | 52,618 held reads in failovers, 71001, and no `READ_FAILED_IN_FAILOVER` |
| P33 | **Broken** | C72, and checkpoints that timed out in 71001, 71005, 71009 and 71010. Other reads timed out in 71007, see above |
| P34 | **Not held** | Four queries timed out in the rolling restart of 71002. Every stop was clean |
| P35 | Held | No `NODE_EXITED` or `NO_RECOVERY` |
| P36 | Held | `WRITES_STOPPED`, 71001 and 71002 |
| P37 | **Not held**, once | `RELAY_NOT_REJOINED` in 71006 |
| P38 | Held | Eight replacements, 71003; one growth to five, 71008. No shrinking |
| P39 | Held, thinly | `can-lose` before restarts and wipes, 71002 |
| P40 | Held | Polls of health, all runs |
| P41 | Held, thinly | A standby's spoilt files, 71001, and `verify` after each run. No flipped segments were reached |
| P42 | Not checked |  |
| P43 | Held, in part | At most 651 MiB resident in the seven longer runs. No large reads |
| P44 | Not checked |  |
| P45 | Held | Two subscribers in every run; my own listener that stalled for nine minutes, threw or closed |
| P46 | Held | Killed and repeated imports against the log |
| P47 | Held | Killed and repeated imports against the log |
| P48 | Not checked |  |
| P49 | Held | Backups under load, some cut short, and two restores in each longer run |
| P50 | Held | Backups under load, some cut short, and two restores in each longer run |
| P51 | Held | Checkpoints asked again, and `verify --checkpoint`. For their availability see P33 |
| P52 | Held, in part | Up to 60 exports checked in each run. No tampering |
| P53 | Not checked |  |
| P54 | Held | Authors in the log; each peer's log of reads |
| P55 | Held | Authors in the log; each peer's log of reads |
| P56 | Not checked |  |
| P57 | Held, in part | Revoked tokens in every run. No certificates |
| P58 | Not checked |  |
| P59 | Not checked |  |
| P60 | Not checked |  |
| P61 | Not checked |  |
| P62 | Not checked |  |
| P63 | Held, in part | Refusals in the two Java applications. No write was interrupted |
| P64 | Held, in part | Ten kinds of iterator held for nine minutes across indexing of 560 transactions, with and without a relay; 13 asked again after timeouts and interrupts. Not `with` |
| P65 | Held | Against the model; my own histories with moves, cycles and `db/isComponent` changes, folded and compared with pulls |
| P66 | **Broken** | W74 |
| P67 | Not checked |  |
| P68 | Not checked |  |
| P69 | Held, in part | 350 small streams and CSVs against whole answers. No small heap or disk |
| P70 | Not checked |  |
| P71 | Not checked |  |
| P72 | **Broken** | W73 and W74 |
| P73 | Held, in part | Pipelined calls in 71004; pages of the log. No half-closed socket |
| P74 | Held, in part | Resends beside the overload that faults caused. Not the group `backlog` |
| P75 | Not checked |  |
| P76 | Not checked |  |
| P77 | Not checked |  |
| P78 | Not checked |  |
| P79 | Not checked |  |
| P80 | Not checked |  |
| P81 | Not checked |  |
| P82 | Not checked |  |
| P83 | **Broken** | W83 and W88, in Chromium. Printing and the cluster page were not tried |
| P84 | Held, in part | Revoked tokens in every run. No certificates |
| P85 | Held, in part | Every run used HTTPS. No refusal was tested |
| P86 | Not checked |  |
| P87 | Held, in part | Frozen and killed indexers, then `verify`. Disk use was not checked |
| P88 | Not checked |  |
| P89 | Held, in part | Full and dead disks, from which nodes rejoined, 71006. The health's text was not checked |
| P90 | Not checked |  |
| P91 | Held, in part | The shaded jars have no foreign classes, and ran both examples' sources and my trials with only the three named libraries. Not under Spring Boot or by the examples' poms |
| P92 | Not checked |  |
