# A record of clients' requests against the promises, at 5672bfd0

By a model that tested the operator's tools, and wrote none of the code. Its finds are W108, C128 and C133, and the calls that ended late are under C24.

The harness is `testing/promises`, unchanged. The groups ran one at a time on ten cores, with `VARVE_JAVA_OPTS=-XX:MaxRAM=12g`. No group was run twice.
The rest of the machine was busy, and the ten cores were all but saturated by the harness's own 17 JVMs. At first the hypervisor also took much of them.
The harness asks for free cores, so its reports of time say less than they would on a quiet machine. They are listed all the same. A run of 300 s reaches only some of its group's faults.

No run lost a write or gave a wrong answer. Of the nine, three had no report. Every report in the others is of time or of a failed read, but for one mistake of the checker.

## The runs

### writers

`testing/promises/run.py --seed 93001 --faults writers --seconds 300 --keep DIR`

> 14 violations (READ_FAILED_IN_FAULT, READ_FAILED_IN_FAILOVER, NO_RECOVERY) in 137959 calls, 28275 transactions and 9 faults; 75 of 76 planted errors caught, not WRONG_ANSWER

Faults, in order: `writer_deaf_to_storage + pause_peer_for_long`, `writer_cannot_call_storage`, `hand_over_and_lose_both`, `starve_writer + isolate_relay_host`, `hand_over_and_lose_one`, `lose_both_transactors_for_long + lose_every_relay`.

About half of the cores' time was stolen (53% in the one sample), and the clients themselves stood still for a second at the median.

| Report | Cause |
|---|---|
| 8 `READ_FAILED_IN_FAULT`, 5 `READ_FAILED_IN_FAILOVER` (P31, P33) | All 13 are checkpoints of a held basis, for which no indexer signed within the limit of 3 s. Both indexers were up and logged no warning. Checkpoints took 2 to 4 s at the median through most of the load, and pulls 0.6 s. The notary signs in turns, and each has two exchanges with the other indexer and several reads of storage, one after another (`Notary.signAsked`). So starved cores fail checkpoints first, and abandoned ones add to that: see `disks`. No pull, query, history or read of the log was reported |
| 1 `NO_RECOVERY` (P35) | One worklist query, among the questions that are asked again at the end, was stopped at its time limit. Every peer and relay had just been killed and started cold. The cluster had recovered: the other questions were answered |
| One planted error was not caught | The first seconds were so starved that they held no call in which to plant that `WRONG_ANSWER`. It was not planted, so it was not missed |

### storage

`testing/promises/run.py --seed 93002 --faults storage --seconds 300 --keep DIR`

> 117 violations (OVERDUE) in 189722 calls, 66776 transactions and 12 faults; 76 of 76 planted errors caught

Faults, in order: `empty_disk_then_writer + wake_replaced_indexer`, `random_one_way_cuts + pause_relay_for_long`, `flip_log_then_writer + kill_relay`, `kill_storage + starve_readers`, `empty_disk_then_storage + lose_every_relay`, `cut_keeper_then_two_empty_disks + relay_cut_from_storage`. Of the ten cores, 19% was stolen and 0% idle.

| Report | Cause |
|---|---|
| 117 `OVERDUE` (P30) | All ran during the one `starve_readers`, in which ten JVMs and four busy loops share one core, while 35% was stolen too. The longest took 15.5 s for a limit of 3 s. 80 are writes of one Java application: their stacks wait on the write's future, and they ended together, so the timeouts fired late while that peer answered other calls. The checker files two under the fault before, since the harness had held them in the network since then. It is akin to the known issue C24 |

### members

`testing/promises/run.py --seed 93003 --faults members --seconds 300 --keep DIR`

> 1 violations (READ_NOT_LOGGED) in 331806 calls, 127567 transactions and 9 faults; 76 of 76 planted errors caught

Faults, in order: `replace_member_and_lose_writer + pause_peer_for_long`, `replace_member_and_lose_another`, `replace_lost_member_and_lose_new_one`, `replace_lost_member_and_lose_new_one + starve_relay`, `replace_member_and_lose_writer`, `replace_member_and_lose_another + restart_peer_beside_stale_relay`. Of the ten cores, 1% was stolen and 3% idle.

| Report | Cause |
|---|---|
| 1 `READ_NOT_LOGGED` | A mistake of the checker, and no broken promise. The read that it names is in the peer's log. The same peer had answered the very same request within 30 ms of being killed, and that line was lost, as the manual allows. `beside.read_logs` matches lines to calls by their text, in order, so the excused call used up the later one's line |

### late

`testing/promises/run.py --seed 93004 --faults late --seconds 300 --keep DIR`

> 0 violations in 272684 calls, 91692 transactions and 16 faults; 76 of 76 planted errors caught

Faults, in order: `late_retry_across_failover`, `late_retry`, `late_retry_of_paused_peers`, `late_retry_in_pipeline`, `late_retry`, `late_retry_of_paused_peers`, `late_retry_across_failover`, `late_retry_in_pipeline`, `late_retry_across_failover`, `late_retry`, `late_retry_of_paused_peers`, `late_retry_in_pipeline`, `late_retry`, `late_retry_of_paused_peers`, `late_retry_in_pipeline`, `late_retry_across_failover`. Of the ten cores, 0% was stolen and 4% idle.

No report. Three backups failed while no storage node answered, which breaks no promise.

### readers

`testing/promises/run.py --seed 93005 --faults readers --seconds 300 --keep DIR`

> 10 violations (READ_FAILED_IN_FAULT, OVERDUE) in 303603 calls, 122161 transactions and 23 faults; 76 of 76 planted errors caught

Faults, in order: `indexer_cut_from_storage + indexer_cut_from_storage`, `pause_relay_for_long + resize_relay`, `starve_relay + isolate_peer_host_for_long`, `kill_peer`, `stop_peer + kill_peer`, `pause_peer + pause_peer_for_long`, `wake_replaced_indexer + relay_cut_from_storage`, `restart_peer_beside_stale_relay`, `isolate_peer_host_for_long`, `lose_every_relay + restart_peer_beside_stale_relay`, `starve_readers + pause_relay`, `freeze_indexers`, `stop_relay + pause_peer`, `relay_cut_from_feed`. Of the ten cores, 0% was stolen and 6% idle.

| Report | Cause |
|---|---|
| 9 `OVERDUE` (P30) | All are HTTP calls in the one `starve_readers`, as in `storage`, and this time nothing was stolen. The longest is a write that was told `unknown-outcome` after 15.1 s, for a limit of 3 s. Its peer answered others in all but two of those seconds. So on a starved peer single calls get no turn, and their timeouts with them. The logs do not show which thread waited |
| 1 `READ_FAILED_IN_FAULT` (P33) | A worklist of closed claims was stopped at its limit, with one relay paused and another just restarted. It was sent in the very instant in which its peer logged "Reading through relay-3 again". That relay had been up for 4 s, and had loaded 654 families. The likely cause is that cold relay, on cores with no idle time |

### clocks

`testing/promises/run.py --seed 93006 --faults clocks --seconds 300 --keep DIR`

> 0 violations in 304733 calls, 119836 transactions and 32 faults; 76 of 76 planted errors caught

Faults, in order: `jump_every_clock`, `jump_reader_clocks + pause_peer`, `jump_transactor_clocks + resize_relay`, `jump_minority_clocks`, `jump_writer_clock + indexer_cut_from_storage`, `restart_with_wrong_clock`, `jump_writer_and_minority_clocks + isolate_relay_host`, `jump_standby_clock_then_lose_writer + wake_replaced_indexer`, `jump_writer_and_minority_clocks + kill_peer`, `jump_every_clock`, `jump_minority_clocks`, `jump_reader_clocks + lose_every_relay`, `jump_transactor_clocks + starve_relay`, `jump_standby_clock_then_lose_writer + fill_shared_memory`, `jump_writer_clock`, `restart_with_wrong_clock`, `jump_every_clock`, `jump_reader_clocks + pause_relay`, `jump_standby_clock_then_lose_writer + freeze_indexers`, `jump_writer_clock + relay_cut_from_feed`. Of the ten cores, 0% was stolen and 5% idle.

No report.

### disks

`testing/promises/run.py --seed 93007 --faults disks --seconds 300 --keep DIR`

> 18 violations (READ_FAILED_IN_FAULT) in 258490 calls, 75880 transactions and 15 faults; 76 of 76 planted errors caught

Faults, in order: `fill_one_disk_and_lose_writer`, `power_again_and_again`, `fill_disks_in_turn + restart_peer_beside_stale_relay`, `kill_writers_disk`, `hang_read_log + stop_relay`, `power_with_one_behind + freeze_indexers`, `kill_one_disk`, `hang_standbys_disk_and_lose_writer`, `power_in_transactors + stop_peer`, `power_everywhere`, `fill_transactor_disks`. Of the ten cores, 0% was stolen and 0% idle.

| Report | Cause |
|---|---|
| 18 `READ_FAILED_IN_FAULT` (P33) | All are checkpoints of a held basis: 5 in `kill_one_disk` and 13 in `fill_transactor_disks`. Each of those came next after a loss of power, since when nearly every checkpoint had failed. The notary has a backlog: it signs requests whose callers have gone, and answers nobody until a whole batch is done. A trial showed that by itself: after 200 abandoned requests, the next checkpoint took 39 s, against 1.8 s with none. The logs have nothing on it, so that this is what happened in the run is inferred |

One backup failed while all storage was without power, which breaks no promise.

### sizes

`testing/promises/run.py --seed 93008 --faults sizes --seconds 300 --keep DIR`

> 0 violations in 317250 calls, 123580 transactions and 4 faults; 76 of 76 planted errors caught

Faults, in order: `resize_log_group`, `resize_log_group`, `resize_log_group`, `resize_log_group`. Of the ten cores, 0% was stolen and 2% idle.

No report.

### network

`testing/promises/run.py --seed 93009 --faults network --seconds 300 --keep DIR`

> 11 violations (READ_FAILED_IN_FAULT) in 278947 calls, 97433 transactions and 18 faults; 76 of 76 planted errors caught

Faults, in order: `one_storage_node_loses_packets`, `one_storage_node_loses_large_packets`, `reset_connections + pause_peer_for_long`, `lose_packets + wake_replaced_indexer`, `writer_loses_large_packets`, `reset_writers_connections + pause_relay`, `writer_loses_large_packets`, `one_storage_node_loses_packets`, `lose_packets + restart_peer_beside_stale_relay`, `reset_writers_connections`, `reset_connections`, `one_storage_node_loses_large_packets`, `lose_packets + stop_relay`. Of the ten cores, 0% was stolen and 7% idle.

| Report | Cause |
|---|---|
| 11 `READ_FAILED_IN_FAULT` (P33) | All came in the run's first fault, `one_storage_node_loses_packets`, 10 s after the load began, on cores with no idle time. Nine are checkpoints that no indexer signed in time, as in `disks`. Two are queries that were stopped at their limit. The likely cause is JVMs that were still cold, with the lost packets on top: the same fault, three minutes later, brought no report. The two queries were not traced further |

### Values

`testing/promises/run_values.py 93010 120`, on cores that it shared with other trials

> 0 violations {} in 3816 calls, 1025 transactions and 4 faults; 11 of 11 planted errors caught

It killed an indexer, a storage node and a transactor, and paused the relay.

## The checker, read against the original

The model is unchanged, and so are the tables of limits. `check.py`, `beside.py`, `restores.py`, `record.py`, `late.py`, `watchers.py`, `workload.py` and `lab.py` were compared line by line. The faults and `run.py` were compared function by function, and demand the same. Three changes matter.

| Change | Verdict |
|---|---|
| A conflict over HTTP may now describe any state since the first call with that key and `attempt`, and not only since this call began | Looser, but it is what docs/transactions.md now says, and promise 9 counts a resend as one write. It is a little wider than that: it does not ask that the refusal equals the first one. Two new rules are stricter: no conflict once the key is known to be saved, and no commit over HTTP without a higher `attempt` |
| A Java read as of a date gets a further 5 s and 1 s of grace to look the date up | Looser than the original by up to 6 s in all. It follows the manual, since that is a call of its own, and each part is now also held to its own limit |
| An empty log of reads no longer passes, and errors are planted in the restores | Stricter |

Both checkers excuse these, which the promises do not:

- A second of slack on every call, and up to 6 s for a starved peer.
- A held read that fails between faults is counted, and is no violation. There were 5 in `writers`, 5 in `clocks`, 7 in `disks` and 3 in `network`, which were not traced.
- A backup that fails during any fault of the writer, or any that is not in `HARMLESS`, is only printed.
- A read need not be in the log of reads if it came within 1 s before a kill, where the manual says 100 ms, or within 10 s after it.
- An instant may lead by 3 s, where the manual says 2.
- `unavailable`, `overloaded`, `not-ready` and `timeout` are accepted from any read that is not of a held basis, until the last fault has ended.

## Trials beside the record

- **Power and full disks**, on ext4 that drops unsynced bytes: during and just after backups and restores, and after `rekey`, `token revoke` and `member replace`. All 20 steps held.
- **A chain** of three restores and four recoveries that lose transactions, starting from an importing database. Every number, date, key, id and checkpoint of each ancestor was asked again of each descendant. All 55 steps held.
- **Five log members**, under light writes. Adding, removing, replacing with two down, `handover`, `down`, `up` on other ports, and two recoveries in turn. All 28 steps held, but `member add`, cut short and run again, added a second node.
- **The recipes across machines**, with an address and a folder for each host. `init`, `create`, an unlisted peer, `member replace`, revocation and its list, `rekey`, `recover`, `backup` and `restore`. All 41 steps held.
- **The rolling restart** of docs/operations.md failed none of 1,133 reads.
- **37 small trials** of single promises on a local cluster and an embedded database. 36 held. The other is under P58.
- **A backup across a `recover`** broke P49 and P50: see the table.

## The promises

"Record" is the runs above. "Trial" is one or a few cases, and covers only what it names.

| | Held? | How it was checked |
|---|---|---|
| P1 | Held | Record |
| P2 | Held | Record: loss of power and full disks. Trial of one loss of power under a whole cluster |
| P3 | Held | Record: old, empty and damaged disks, with three members |
| P4 | Held | Record |
| P5 | Held | Record |
| P6 | Held | Record |
| P7 | Held | Record |
| P8 | Held, in part | Trial: a function, and two calls on one value. Composites in the record of values. Not predicates or specs |
| P9 | Held | Record |
| P10 | Held | Record |
| P11 | Held | Record, with the group `clocks` |
| P12 | Held | Record |
| P13 | Held | Record |
| P14 | Held | Record |
| P15 | Held | Record |
| P16 | Held | Record |
| P17 | Held | Record |
| P18 | Held | Record |
| P19 | Held | Record |
| P20 | Held | Record, on all three paths. Not with forced eviction |
| P21 | Held | Record |
| P22 | Held | Record |
| P23 | Held, in part | Record of values; trial of clause order. Not the whole grammar |
| P24 | Held | Record |
| P25 | Held | Record |
| P26 | Held | Record, with the group `late` |
| P27 | Held | Record, with the group `late` |
| P28 | Held | Record |
| P29 | Held, in part | Trial at the bounds of a string and a key |
| P30 | **Broken** | Record: `OVERDUE` on starved peers |
| P31 | **Broken** for checkpoints | Record, on saturated cores. It held for pulls, queries and histories |
| P32 | Held | Record |
| P33 | **Broken** | Record, on saturated cores: checkpoints in three runs, and three queries. Trial: abandoned checkpoints hold up later ones |
| P34 | Held | Trial of the manual's recipe; record of stopped peers and relays |
| P35 | Held, with one report | Record: no exit, and every fault was recovered from. One query timed out on a cold peer after the last fault |
| P36 | Held | Record: writes were due while the writer or one disk was lost. Trial with two of five members down |
| P37 | Held | Record |
| P38 | **Broken** for `add` | Record: `replace` held under faults, and so did growing and shrinking the log group. Trial: `member add`, cut short and run again, adds a second node |
| P39 | Held | Record: `cut_keeper_then_two_empty_disks`; trial with five members |
| P40 | Held | Record: polls of health |
| P41 | Held, in part | Record: flipped bytes in the log, and emptied keepers |
| P42 | Not checked |  |
| P43 | Held, in part | Record: resident size of HTTP peers. No large reads |
| P44 | Not checked |  |
| P45 | Held | Record |
| P46 | Held | Record |
| P47 | Held | Record |
| P48 | Held, in part | Trial: a bad line, a changed file |
| P49 | **Broken** in one case | Record and trials held. But a backup of an importing database that is held up across a `recover` that loses transactions exits with 0, and holds the new history under the old identity |
| P50 | **Broken** in one case | Record and trials held. But a backup of an importing database that is held up across a `recover` that loses transactions exits with 0, and holds the new history under the old identity |
| P51 | Held | Record |
| P52 | Held, in part | Record: exports against the model. Trial: a dropped transaction |
| P53 | Held, in part | Trial: a flipped bit in a backup, and checkpoints of lost history |
| P54 | Held | Record; trial of setting the author |
| P55 | Held | Record. Its one report was the checker's mistake |
| P56 | Held | Trial of each role; record of values |
| P57 | Held, in part | Record: tokens. Trials: a revocation across loss of power; curl with the list of revoked certificates |
| P58 | Held, in part | Trial of file modes: keys, tokens, log and segments are the owner's alone. `up` makes each node's own folder 0755, against docs/deployment.md, so a transactor's `present`, which has ids and hashes but no values, can be read by all. Roles of certificates were not tried |
| P59 | Held, in part | Trial: a Java method in a query, a formula in CSV. Not the console |
| P60 | Not checked |  |
| P61 | Held, in part | Trial: a storage node on another database's folder changed no file |
| P62 | Held, in part | Trial: a second process; kill and reopen |
| P63 | Held, in part | Record, in two Java applications. No interrupts |
| P64 | Held, in part | Trial: a value held through 200 writes, and `with` |
| P65 | Held | Record; trial of a moved component |
| P66 | Held, in part | Trial of four mistakes |
| P67 | Not checked |  |
| P68 | Held, in part | Record, with `db/index` changing; trial of clause order |
| P69 | Held, in part | Trial: a small stream equals the whole answer |
| P70 | Held, in part | Trial of one runaway query |
| P71 | Held | Record of values; trial of refused changes |
| P72 | Held, in part | Trial of one record and an unknown attribute |
| P73 | Held, in part | Trial: three pipelined calls, half closed |
| P74 | Not checked | No run without indexers |
| P75 | Held, in part | Trial: after a refused transaction |
| P76 | Held, in part | Trial: a function that throws. Not one that is stuck |
| P77 | Held, in part | Trials: an importing database takes instants, and a live one refuses |
| P78 | Held, in part | Trial: full output, a bad second file |
| P79 | Held, in part | Trials: `status` with a frozen node; `up` on an embedded and a half-restored folder |
| P80 | Held | Trials: no secret; a damaged backup; a lost history does not replace it; restores cut by power and full disks |
| P81 | Held, in part | The chain: numbers and dates. Trial: the parent's token. Not its nodes |
| P82 | Held, in part | The chain: checkpoints across `rekey` and forks. No rewritten log |
| P83 | Not checked |  |
| P84 | Held, in part | Record: revocations under faults. Trial: only hashes are kept |
| P85 | Held, in part | Trial off loopback: no plain HTTP, and `/metrics` needs a token. Not the renewal of keys |
| P86 | Held, in part | Trial: pages of five, and the role |
| P87 | Held, in part | Record: `wake_replaced_indexer`, then `verify`. Not disk use |
| P88 | Not checked |  |
| P89 | Held, in part | Record: nodes with full or dead disks rejoined, and reads other than checkpoints went on. Not their health or its words |
| P90 | Held, in part | Trial: a standby without a function is refused |
| P91 | Not checked |  |
| P92 | Not checked |  |
