# A record of clients' requests against the promises, at 9a72bac0

By a model that tested the core, and wrote none of the code.

The harness is `testing/promises`, unchanged, with its own JVM options. The groups ran one at a time on twelve cores of their own, while the rest of the machine was overloaded. A run's final check, on one core, overlapped the next run.
No group was run twice. A run of 300 s reaches only some of its group's faults. The shares of steal and idle time cover a run from its start to the end of its load.

Seven of the nine groups ran, and five had no report. No run lost a write or gave a wrong answer. Every report is of time, on a peer that was starved or had just started, which is the known issue C24.

## The runs

### writers

`testing/promises/run.py --seed 94001 --faults writers --seconds 300 --keep DIR`

> 0 violations in 280390 calls, 95080 transactions and 21 faults; 79 of 79 planted errors caught

Faults, in order: `lose_both_within_takeover + isolate_peer_host_for_long`, `hand_over`, `lose_both_transactors_for_long`, `lose_both_transactors`, `writer_reaches_no_peer`, `hand_over_and_lose_one + isolate_relay_host`, `writer_deaf_to_storage`, `wake_writer_after_successor_commits + relay_cut_from_storage`, `hand_over_and_lose_both`, `spoil_standby_files_then_lose_writer + kill_indexer`, `writer_cannot_call_storage`, `stutter_writers`, `kill_writer + resize_relay`, `lose_writer_until_writes_go_on`, `starve_writer + pause_relay_for_long`. Of the cores' time, 0.6% was stolen and 15.6% idle.

No report.

### storage

`testing/promises/run.py --seed 94002 --faults storage --seconds 300 --keep DIR`

> 22 violations (READ_FAILED_IN_FAULT, OVERDUE) in 335429 calls, 108874 transactions and 8 faults; 79 of 79 planted errors caught

Faults, in order: `lose_minority_until_writes_go_on`, `lose_storage_majority_for_long + isolate_peer_host_for_long`, `kill_everything`, `lose_one_storage_node + pause_relay_for_long`, `all_but_one_forget_their_logs`, `restart_all_in_turn`. Of the cores' time, 0.2% was stolen and 9.9% idle.

| Report | Cause |
|---|---|
| 11 `READ_FAILED_IN_FAULT` (P34) | All are the worklist query, stopped at its limit of 3 s in `restart_all_in_turn`. Each was sent 1.6 to 5 s after its peer had come up again, while the next node was starting: ten to the peer that has no relay, and one to the peer whose relay is on another host. The peer that has no relay logged nothing meanwhile. That its cold JVM and empty caches are the cause is inferred from the timing (C24) |
| 11 `OVERDUE` (P30) | All were sent within one third of a second, 12 to 14 s after `kill_everything` had started all 17 JVMs at once, to two peers that were still starting. They ended up to 0.2 s past what the checker allows (C24) |

One backup failed during `kill_everything`, which breaks no promise.

### readers

`testing/promises/run.py --seed 94003 --faults readers --seconds 300 --keep DIR`

> 24 violations (OVERDUE) in 305728 calls, 123344 transactions and 21 faults; 79 of 79 planted errors caught

Faults, in order: `stop_relay + resize_relay`, `starve_readers`, `stop_peer`, `resize_relay`, `restart_peer_beside_stale_relay + stop_relay`, `wake_replaced_indexer`, `pause_relay + wake_replaced_indexer`, `lose_every_relay`, `kill_peer + restart_peer_beside_stale_relay`, `starve_relay + indexer_cut_from_storage`, `fill_shared_memory + pause_peer_for_long`, `kill_relay`, `pause_relay_for_long + isolate_relay_host`, `isolate_peer_host_for_long`. Of the cores' time, 0.2% was stolen and 16.5% idle.

| Report | Cause |
|---|---|
| 24 `OVERDUE` (P30) | All are HTTP calls in the one `starve_readers`, in which ten JVMs and busy loops share one core. The longest took 11.6 s for a limit of 3 s. No Java call was reported (C24) |

### members

`testing/promises/run.py --seed 94004 --faults members --seconds 300 --keep DIR`

> 0 violations in 316201 calls, 126868 transactions and 9 faults; 79 of 79 planted errors caught

Faults, in order: `replace_member_and_lose_another + fill_shared_memory`, `replace_member_and_lose_writer`, `replace_lost_member_and_lose_new_one`, `replace_member_and_lose_another + lose_every_relay`, `replace_lost_member_and_lose_new_one`, `replace_member_and_lose_writer + pause_peer_for_long`. Of the cores' time, 0.0% was stolen and 16.6% idle.

No report. Two runs of `member replace` were killed, and one failed because its new node had been lost, as those faults intend.

### disks

`testing/promises/run.py --seed 94005 --faults disks --seconds 300 --keep DIR`

> 0 violations in 287335 calls, 93739 transactions and 19 faults; 79 of 79 planted errors caught

Faults, in order: `fill_most_disks + lose_every_relay`, `hang_writers_disk`, `hang_one_disk`, `kill_one_disk`, `fill_read_log + kill_indexer`, `power_in_transactors + pause_relay`, `fill_one_disk`, `power_with_one_behind`, `hang_read_log + pause_peer`, `fill_transactor_disks`, `power_everywhere`, `fill_disks_in_turn + kill_peer`, `fill_disks_then_power + isolate_relay_host`. Of the cores' time, 0.0% was stolen and 9.8% idle.

No report. Two backups failed while all storage was without power, which breaks no promise.

### network

`testing/promises/run.py --seed 94006 --faults network --seconds 300 --keep DIR`

> 0 violations in 308047 calls, 113354 transactions and 20 faults; 79 of 79 planted errors caught

Faults, in order: `reset_connections + pause_peer_for_long`, `one_storage_node_loses_packets`, `one_storage_node_loses_large_packets`, `reset_writers_connections + fill_shared_memory`, `writer_loses_large_packets`, `lose_packets + relay_cut_from_feed`, `reset_connections + wake_replaced_indexer`, `one_storage_node_loses_packets`, `one_storage_node_loses_large_packets`, `lose_packets`, `reset_writers_connections + restart_peer_beside_stale_relay`, `writer_loses_large_packets`, `one_storage_node_loses_packets`, `one_storage_node_loses_large_packets`, `writer_loses_large_packets`. Of the cores' time, 0.1% was stolen and 20.9% idle.

No report.

### late

`testing/promises/run.py --seed 94007 --faults late --seconds 300 --keep DIR`

> 0 violations in 298631 calls, 108874 transactions and 17 faults; 79 of 79 planted errors caught

Faults, in order: `late_retry_in_pipeline`, `late_retry_of_paused_peers`, `late_retry`, `late_retry_across_failover`, `late_retry_of_paused_peers`, `late_retry_in_pipeline`, `late_retry_across_failover`, `late_retry`, `late_retry_in_pipeline`, `late_retry_across_failover`, `late_retry_of_paused_peers`, `late_retry`, `late_retry_in_pipeline`, `late_retry`, `late_retry_across_failover`, `late_retry_of_paused_peers`, `late_retry_across_failover`. Of the cores' time, 0.0% was stolen and 14.9% idle.

No report.

### Not run

`clocks`, `sizes`: there was no time. Nor was `run_values.py`.

## Trials beside the record

These ran on other, shared cores, on local clusters.

| Trial | Result |
|---|---|
| 150 s of transfers by function, with predicates, imports and exports, while the functions' process, transactors and an indexer were killed or paused | Held: 3,137 replies agreed with the log, the balances with the saved moves, and five imports were whole |
| 156 exports at random bases, after random changes of components, names and transactions' own facts | Each had the transactions of its history. The 26 given to `check_export.py` passed |
| A signer's ledger emptied, cut, zeroed, swapped or removed, with and without a restart | Each export was the same as before |
| A function that follows a cycle until its stack overflows | A `conflict`, 8 of 8. It held the serial stage for up to 5 s, and 24 of 33,394 other writes were `overloaded` |
| An import of 4,000 calls of a function that makes 200 reads | **Broken** (P47): 64 lines in 232 s, and 31 in a second run, which gave up. 5672bfd0 saved all in 8 s. With a slow predicate instead, the import gave up after 180 s though it was saving all the while |
| Exports during ten runs of `rekey` | **Broken** (P52): 10 of 243 had two keys' signatures, and `check` refuses them under either |
| A `recover` that loses signed transactions | Nothing was signed until `rekey`. But while the log was shorter than what had been signed, the error was `unavailable`, and not the manual's `corrupt` |
| Fifteen odd functions | Most were saved or refused at once. **Broken** (P76): one that throws a `VarveException` with no message is never answered, and held other writes up for 30 s. One whose child process prints, and one that fills its heap with a message, had no answer within 15 s. One that asks the schema for a stored attribute that does not exist is `unavailable` |
| One transaction of 20,000 function calls | Saved after 31 s, and it held other writes up for 13 s. 5672bfd0 took 1 s. The cores were overloaded |

## The promises

"Record" is the runs above. "Trial" is one of the trials above, and covers only what it names.

| | Held? | How it was checked |
|---|---|---|
| P1 | Held | Record |
| P2 | Held | Record: loss of power, and full, hung and dead disks |
| P3 | Held, in part | Record: `all_but_one_forget_their_logs`, dead disks and lost members, with three members |
| P4 | Held | Record |
| P5 | Held | Record |
| P6 | Held | Record |
| P7 | Held | Record |
| P8 | Held, in part | Trial: functions, predicates and specs under faults |
| P9 | Held | Record |
| P10 | Held, in part | Record, across failovers. No jumps of clocks |
| P11 | Held, in part | Record, with no wrong clock |
| P12 | Held | Record |
| P13 | Held | Record |
| P14 | Held | Record |
| P15 | Held | Record |
| P16 | Held | Record |
| P17 | Held | Record |
| P18 | Held | Record |
| P19 | Held | Record |
| P20 | Held | Record, on all three paths |
| P21 | Held | Record |
| P22 | Held | Record |
| P23 | Not checked |  |
| P24 | Held | Record; trial with functions |
| P25 | Held | Record; trial with functions |
| P26 | Held | Record, with the group `late` |
| P27 | Held | Record, with the group `late` |
| P28 | Held | Record |
| P29 | Not checked |  |
| P30 | **Broken** | Record: `OVERDUE` on starved and starting peers (C24) |
| P31 | Held | Record |
| P32 | Held | Record |
| P33 | Held | Record |
| P34 | **Broken** | Record: 11 queries timed out on peers that had just restarted (C24). Every stopped node exited with 0 |
| P35 | Held | Record |
| P36 | Held | Record |
| P37 | Held | Record |
| P38 | Held, in part | Record: `replace` under faults. Not `add` or `remove` |
| P39 | Held, in part | Record: `can-lose --wait` in one rolling restart, with no node wiped |
| P40 | Held | Record |
| P41 | Held, in part | Record: `spoil_standby_files_then_lose_writer` |
| P42 | Not checked |  |
| P43 | Held, in part | Record: resident size of HTTP peers. No large reads |
| P44 | Not checked |  |
| P45 | Held | Record |
| P46 | Held | Record; trial with functions |
| P47 | **Broken** | Trial: imports of slow transactions. It held in the record |
| P48 | Not checked |  |
| P49 | Held | Record: backups under faults, and two restores in each run |
| P50 | Held | Record: backups under faults, and two restores in each run |
| P51 | Held | Record |
| P52 | **Broken** in one case | Trial: an export across `rekey`. Otherwise the record's exports and the random ones held. No tampering |
| P53 | Held, in part | Record: `verify` passed sound clusters and backups. No tampering |
| P54 | Held | Record |
| P55 | Held | Record |
| P56 | Not checked |  |
| P57 | Held, in part | Record: revoked tokens under faults. No certificates |
| P58 | Not checked |  |
| P59 | Not checked |  |
| P60 | Not checked |  |
| P61 | Not checked |  |
| P62 | Not checked |  |
| P63 | Held, in part | Record, in two Java applications. No interrupts |
| P64 | Not checked |  |
| P65 | Held, in part | Record: histories and diffs against the model |
| P66 | Not checked |  |
| P67 | Not checked |  |
| P68 | Held, in part | Record, with `db/index` changing |
| P69 | Not checked |  |
| P70 | Not checked |  |
| P71 | Not checked |  |
| P72 | Not checked |  |
| P73 | Not checked |  |
| P74 | Not checked |  |
| P75 | Not checked |  |
| P76 | **Broken** in one case | Trial: an exception with no message. Other exceptions held. Not a stuck writer |
| P77 | Not checked |  |
| P78 | Not checked |  |
| P79 | Not checked |  |
| P80 | Not checked |  |
| P81 | Not checked |  |
| P82 | Held, in part | Trial: no signature after a `recover` that lost signed transactions, until `rekey`. The error's code was wrong at first |
| P83 | Not checked |  |
| P84 | Held, in part | Record: revoked tokens under faults. No certificates |
| P85 | Not checked |  |
| P86 | Not checked |  |
| P87 | Held, in part | Record: `wake_replaced_indexer`, then `verify`. Not disk use |
| P88 | Not checked |  |
| P89 | Held, in part | Record: nodes with full or dead disks rejoined, and reads went on. Not their health or its words |
| P90 | Held, in part | Record: `handover` under load. Not a successor that lacks a function |
| P91 | Not checked |  |
| P92 | Not checked |  |
