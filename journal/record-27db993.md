# The record of clients' requests at 27db993

By a model that tested the core, and wrote none of the code. Every run was the independent check of the promises, with the arguments below, on ten cores. The machine's load was about 120 on 32 cores when I looked, so times are rough.
The check of each run shared the cores with what came next. Run 5 began while run 4 was still checking its restores, and my own experiments ran beside the restores of run 3.
Faults of `readers` ran only beside others. Groups were joined to fit the time, and no run but 3 and 4 got through all its faults.

| Run | Arguments | Calls; transactions; faults | Reports | Planted errors caught |
| --- | --- | --- | --- | --- |
| 1 | `--seed 70101 --seconds 300 --faults writers` | 294,627; 97,588; 19 | None | 49 of 49 |
| 2 | `--seed 70102 --seconds 300 --faults storage` | 301,340; 117,181; 4 | 4 `READ_FAILED_IN_FAULT` | 49 of 49 |
| 3 | `--seed 70103 --seconds 300 --faults members,sizes` | 358,823; 138,249; 10 | 17 `OVERDUE` | 49 of 49 |
| 4 | `--seed 70104 --seconds 300 --faults late,network` | 300,995; 111,623; 16 | 16 `OVERDUE`, 10 `CONFLICT_NOT_FINAL`, 1 `RELAY_NOT_REJOINED` | 49 of 49 |
| 5 | `--seed 70105 --seconds 230 --faults power_everywhere,power_with_one_behind,old_disk_then_writer,empty_disk_then_storage,flip_segments_under_cold_readers,fill_one_disk,jump_writer_clock,jump_minority_clocks` | 188,074; 57,545; 10 | 53 `OVERDUE`, 10 `READ_FAILED_IN_FAULT`, 1 `NODE_EXITED` | 48 of 49: its start had no call in which to plant `FALSE_CONFLICT` |

Run 2 spent 242 s in one rolling restart, so it had no old, empty or damaged disk. Run 5 had one of each, and did not reach `power_with_one_behind`.
**No run reported a lost write or a wrong answer,** other than W17's late commits.

## Known or new

| Report | Judgement |
| --- | --- |
| `CONFLICT_NOT_FINAL`, 10 | **W17.** All in `late_retry_in_pipeline` |
| `OVERDUE` in Java, 80 | **C7.** Beside a starved relay, restarted storage, loss of power, and once a stalled machine |
| `OVERDUE` over HTTP, 6 | **C7** (record.md 5). The five that I read had a `timeoutMs` of 1 or 20, and were stopped after 2 to 3 s |
| `RELAY_NOT_REJOINED`, 1 | Both Java peers, 30 s after all storage was killed and started. It fits **C34**, and was not traced |
| `READ_FAILED_IN_FAULT`, 4 in run 2 | Queries timed out on peers that had been restarted 7 to 14 s before. Not traced. Probably cold JVMs on busy cores, but P34 says that no read fails |
| `READ_FAILED_IN_FAULT`, 10 in run 5 | Timeouts while run 4's restores shared the cores, and the clients stalled for up to 4 s too. Probably my overlap, and not the clock's jump |
| `NODE_EXITED`, run 5 | **Unexplained, seen once.** transactor-1 (heap about 1 GB) exited with `OutOfMemoryError` 4 to 10 s after it took over from a live, slow writer (C24), at t = 15,885. No fault was in force: the harness noticed it only in `fill_one_disk`. The standby took over, and nothing was lost. The load has claims of up to 2 MB or 6,000 notes, so it may be C1's cause reached by many small writes at once. There is no heap dump |
| No report, run 3 | `member replace`, killed and run again, exited with 1: "storage-1 is not a keeper of segments". A third run succeeded. Seen once. By reading, the drain ended between two looks at the list in `Members.leave` |

My own record: a model beside 76,000 claims and 100,000 components in a few very large families, with common values, keys that share 170 bytes, indexes added and dropped,
and kills of the relay, transactors and indexers. 2,718 worklists, pulls, look-ups, ranges, scans and histories, as of numbers and dates, all agreed (one seed, 170 s; no error was planted).

## Each promise

"Held" means that these runs gave no report of that kind. It does not clear the known bugs named, whose triggers these runs lack.

| Promise | Result | How |
| --- | --- | --- |
| P1 | Held | Every acknowledgment against the final log, runs 1 to 5. Not the triggers of L1, L9, L11 |
| P2 | Held, thinly | One loss of power everywhere and one full disk, run 5 |
| P3 | Held, thinly | One old disk, one empty disk and flipped segments, run 5; lost members, run 3. Not a group founded with one (L1) |
| P4, P5, P6, P7, P9 | Held | The model and real-time order, all runs. A replaced writer was woken in run 1 |
| P8 | Not checked | |
| P10 | Held | All runs; two jumps of clocks in run 5 |
| P11 | Held, thinly | The writer's clock and one member's, run 5. Not with a member down (W25, W26) |
| P12, P13, P15 to P22 | Held | The model, on all three kinds of peer, with answers asked again; P13 also by my own record. Eviction from the relay's file was not forced |
| P14 | Held, in part | The harness's load, and my changes of `db/index`. `values.py` was not run |
| P23 | Not checked | Beyond the record's few queries |
| P24, P25, P27, P28 | Held | All runs; held-up attempts in run 4 |
| P26 | **Broken** | W17, run 4. It held for attempts held up in the network, in paused peers and across a failover |
| P29 | Not checked | |
| P30 | **Broken** | C7, runs 3 to 5 |
| P31, P32 | Held | 73,901 reads in failovers, run 1. C15's two faults ran once each and did not bite |
| P33 | Held, but for run 5's ten timeouts | See above. Not C30's trigger |
| P34 | **Not held** | Four reads timed out in run 2's rolling restart. Every stop was clean |
| P35 | **Broken** | The exit in run 5; C50, C51, C53. The cluster recovered from every fault of the five runs |
| P36 | Held in the runs; **broken** by C51 and C52 | `WRITES_STOPPED` |
| P37 | **Broken** | Once in run 4, probably C34 |
| P38 | Held in run 3, with one rerun that failed; **broken** by C51 | |
| P39 | Held, thinly | `can-lose` before restarts and wipes, runs 2 and 5. It said yes beside a useless standby in C51 |
| P40 | Held | Polls of health, all runs |
| P41 | Held in the runs; **broken** by C53 | Flipped segments, a standby's spoilt files, then `verify`. No rebuild of a lost run |
| P42 | Not checked | The `backlog` group was not run. The writer stopped at its bound in C52 |
| P43 | Held, in part | Resident memory under this load (638 to 659 MiB at most, in the three runs whose figure I read). No large reads |
| P44 | Not checked | |
| P45, P46, P47 | Held | Two subscribers and killed imports, all runs. Not C28's trigger |
| P48 | Not checked | |
| P49, P50 | Held | Backups under load, some cut short; two restores in each run |
| P51 | Held | Checkpoints asked again, and `verify --checkpoint` |
| P52 | Held, in part | 60 exports checked in each run. No tampering |
| P53 | Not checked | `verify` ran only on clusters that should be sound |
| P54, P55 | Held | Authors in the log; each peer's log of reads |
| P56 | Not checked | |
| P57 | Held, in part | Revoked tokens, all runs. No certificates, and not the triggers of S3 to S6 |
| P58 to P62 | Not checked | |
| P63 | Held, in part | Refusals in the Java applications. No interrupts |
| P64 | Not checked | |
| P65 | Held, in part | Diffs and histories against the model |
| P66, P67 | Not checked | |
| P68 | Held, in part | My record, with `db/index` varied and with and without a relay. No random plans |
| P69 to P73 | Not checked | |
| P74 | Held, in part | Resends beside the overload that faults caused. Not with the indexers away for long |
| P75 to P83 | Not checked | But for what P49 and P50 cover |
| P84 | Held, in part | `REVOKED_ACCEPTED` |
| P85, P86 | Not checked | The runs used HTTPS, and tested no refusal |
| P87 | Held, in part | A replaced indexer woke once in run 5, then `verify`. Disk use was not checked |
| P88 | Not checked | |
| P89 | Held, in part | One full disk, from which the node rejoined. Its health's text was not checked |
| P90, P91, P92 | Not checked | |

## One run after the first fixes

At `8864e0c`, on eight busy cores, by a model that had written some of those fixes: `--seed 80101 --seconds 300 --rate 300 --faults old_disk_then_writer,empty_disk_then_storage,writers`.
It had 192,156 calls, 68,677 transactions and 20 faults, and caught 49 of 49 planted errors. It was not clean: it reported `FALSE_CONFLICT` 207 times. Each was the step that sends a refused
request anew, which does not yet give the [`attempt`](bugs/W18-late-duplicate.md) that this now needs, and so got `refused-before`. There was no other report.
