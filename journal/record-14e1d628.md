# The record of 14e1d628

A model that had not written the code made each run once. **No run lost or altered a write, saved a key twice, or gave a read a wrong answer.**
Five runs failed, all on limits of time. Two of them also reported conflicts: one is a small new bug, and the other seems to be the checker's.

Two runs went on at a time, on 10 cores each, with the simulation on the machine's other 12. A run's check took one core from the next.
Each run of `run.py` caught all 82 planted errors, and `run_values.py` all 11. The largest peer had 655 MiB resident.

| `testing/promises/run.py --faults` | Seed | Seconds | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| `writers` | 191001 | 200 | 160,791 | 8 | **1 `READ_FAILED_BETWEEN_FAULTS`** |
| `storage` | 191002 | 200 | 153,979 | 10 | **4 `READ_FAILED_BETWEEN_FAULTS`, 1 `OVERDUE`** |
| `members` | 191003 | 130 | 159,302 | 3 | None |
| `late` | 191004 | 100 | 85,602 | 4 | None |
| `readers` | 191005 | 200 | 215,837 | 18 | **9 `OVERDUE`** |
| `disks` | 191006 | 150 | 123,187 | 8 | None |
| `clocks` | 191007 | 110 | 93,244 | 6 | **16 `OVERDUE`, 4 `FALSE_CONFLICT`** |
| `backlog`, with `-Dvarve.unindexedBytes=6000000` | 191010 | 60 | 95,892 | 3 | None. It reached the bound: 13,675 writes were `overloaded` |
| A mix for this release's changes, with `--alone` | 191015 | 110 | 72,653 | 4 | **309 `OVERDUE`, 5 `CONFLICT_NOT_FINAL`, 1 `READ_FAILED_IN_FAULT`** |

The mix was `spoil_standby_files_then_lose_writer,power_in_transactors,fill_transactor_disks,lose_every_relay,starve_readers`. Time ran out before the first of those had its turn.

| Other runs | Verdict |
| --- | --- |
| `run_values.py 191014 90` | No violation in 16,056 calls and 10 faults |
| `bin/test zones`, whose seed is always 1 | No promise broken, in 32,256 transactions. Writes stopped for up to 4.6 s |
| `bin/faults zones --seed 191016 --rounds 1 --writes 160 --reads 160 --swaps 40` | No promise broken, in 21,513 transactions |
| `bin/test upgrade`, from 8a3900f3 | Passed. None of 5,410 writes and 25,017 reads failed |
| `bin/test relay-faults`, whose seed is always 1 | None of 246,691 reads failed. C161's count was 180 on b26fa9da and 639 on 0eddef55, but one run does not show that it is fixed. Writes stopped for up to 3.8 s |
| `bin/test returned` | Both scripts passed |

A second model that had not written the code then made three more runs on the same product code, once each.
They ran at once, on 10 cores each, with `--seconds 110` and `-XX:MaxRAM=12g`. The counts and verdicts elsewhere in this entry leave out these and the simulations.

| `testing/promises/run.py --faults` | Seed | Verdict |
| --- | --- | --- |
| `network`, with `--importing` | 194801 | 0 violations in 111497 calls, 46865 transactions and 5 faults; 81 of 82 planted errors caught, not OVERDUE |
| `sizes` | 194802 | **No verdict. Its load ended, but it was stopped for want of time before its check did** |
| `both` | 194803 | 0 violations in 73280 calls, 18613 transactions and 3 faults; 82 of 82 planted errors caught |

**The `network` run counts as failed:** the start of its record had no call in which to plant `OVERDUE`. In `both`, one backup failed during a fault, which the check allows.

Another model ran the simulation on the same product code. These are its results.

| Run | Verdict |
| --- | --- |
| `bin/simulate 400001 10000` | 9,999 passed. **Seed 402340 broke `PROGRESS`:** [C184](bugs/C184-repairs-starve.md) |
| `bin/simulate 410001 400 --zones` | All passed |

**Not run:** `failover`, for want of time. Only `members`, `late`, `backlog` and `sizes` are known to have got through their whole groups.
`network` lost large packets and reset connections, but lost no packets at random.
So no disk hung or died, and no segment or transactor's file was spoilt. No run uses sign-in, rights, extracts, Python or an object store, and only the upgrade searches.

## A wrong clock makes a later writer forget why it refused

This is [C186](bugs/C186-refusal-expires-early.md). In 191007, four swaps were refused for `cas`. Copies with the same `attempt`, held up in the network, got a `conflict` with the reason `refused-before` 18 s later.
The manual promises the first refusal again for ten minutes. No copy was saved, so only the reason was lost.

| Seconds | Event |
| --- | --- |
| 0 | Every clock goes back a year |
| 3 | The writer is killed, and `transactor-1` takes over |
| 8 | The clocks are put right |
| 23 | It refuses the swaps |
| 38 | Its clock goes back an hour, and `transactor-2` takes over |
| 41 | The copies get `refused-before` |

The cause is from reading, and was not reproduced apart. `ReplyCipher` dates a period's replies by the wall clock at the period's start, which was a year behind.
The next writer's `ReplyExpiry` holds that date against its own clock, and finds them expired.

## `CONFLICT_NOT_FINAL` seems to be the checker's mistake

The five reports of 191015 concern three keys, on starved peers. Each time the client gave up on an HTTP call after 5 s, and sent the key again from Java.
The record still took the HTTP call's late `conflict`. The log's author and instant show that the last Java call was the one saved.

| Key | Calls that got `conflict`, in seconds | The Java call began | Saved |
| --- | --- | --- | --- |
| `k2-494` | 40.8 to 46.3, and 45.9 to 62.1 | 51.4 | 51.5 |
| `k2-558` | 57.4 to 64.9 | 63.1 | 63.7 |
| `k0-544` | 45.0 to 55.7, 55.6 to 62.2, and 60.7 to 67.2 | 67.3 | 67.4 |

From Java a refused key [may simply be sent again](../docs/guide/transactions.md#using-a-refused-key-again), and no call that began before a refused one was saved.
`_may_follow` in `check.py` assumes that a retry which got a conflict was the client's last. The check was not changed, and the run stands as failed.
Callers should know that a slow `conflict` can arrive after a later call has saved its key, as it did for the first two.

## Late and failed calls

These look like C24, but no cause was shown.

- All 335 `OVERDUE` calls ran during `starve_readers`. The longest took 23 s. In 191015 that fault came 10 s into the load, on new processes.
- All five `READ_FAILED_BETWEEN_FAULTS` came in the load's first 10 s. Four timed out, and one was answered rightly after 5.8 s.
- The `READ_FAILED_IN_FAULT` is a Java query that timed out while the transactors' disks were full, soon after every relay had been lost.

## The eleven promises

| | Promise | Verdict |
| --- | --- | --- |
| 1 | Saved means saved | Held, through loss of power and old or empty disks too |
| 2 | One order | Held |
| 3 | Never older than asked | Held |
| 4 | Reads outlast the writer | Held in failovers, for all 39,557 such reads. Five failed before any fault |
| 5 | Nothing changes in place | Held |
| 6 | Dates stay put | Held, under wrong clocks too |
| 7 | At most once | Held |
| 8 | Faults cost time, not truth | Held for every read. See 9 |
| 9 | Strict serializability | The order held. **Four repeated requests did not get their first answer,** but another conflict |
| 10 | Refused means not saved | No refused call was saved. **The check of finality failed five times,** on calls that the manual allows by the reading above |
| 11 | Recovery is unattended | Held. No node exited, and the cluster was whole within 35 s of each fault's end, in the runs of `run.py` |

## Are the changed checks as strict as at 74a0df67?

No check of a right answer or a saved write was loosened. No seed, load or limit of the two harnesses or the simulation changed.

| Check | Finding |
| --- | --- |
| `EffortTest` | No. C177's own case, 1,000 values in 4 KiB, is gone. That test now expects a refusal at 101,000 values. The new expected failure allows 500 facts, not 20 |
| The rivals' `Writes` and `Comparison` | No. The first, untimed writes have 32 in flight, not 1,000, since a new store may refuse more. Timed writes are the same |
| `PreparationLimiterTest` | No, by design. Its old bounds stand, but no longer bind a cold writer, which may queue for 3 s. That is asserted too |
| `PeerCacheTest` | Yes. The old case stands under a new name. An overtaken reply may now be current, and three new cases say when it may not |
| `PolicyTest` | Stricter. A move that had to succeed must now be refused |
| `PolicyModel` | Yes. It follows the new rule for a lost condition, which only hides more |
| `LoadBalancerTest`, `RecoveryTest`, `StarvedPeerTest` | Stricter. Three expected failures must now pass, with their assertions kept |
| `ReleasedClusterTest` | Yes. It names the same two fixtures, where it listed their folder. `ClusterFixtureTest` is new |
| `ArchitectureTest`, `FullHeapTest`, `FilteredViewTest`, `FreshnessTest`, `PresentFileTest`, `QueueDelayTest`, `BackupStoreTest`, `ImportTest`, `SlowAnswersTest`, `RelayLossTest` | Stricter. They add cases or lose an exception |
| The rivals' `VarveStore` | Stricter. It counts the relay's time |
| The benchmark's `EmbeddedTarget` | Yes. A query's t is taken after its rows, and both are still returned |
| `Fleet`, `LocalCluster`, `DistantSegments`, `FixtureMaker` | Yes. No assertion changed |
| `check.py`, `crl_refresh.py`, `check_export.py`, `EffectiveDatesTest`, `HalfPairTest`, `Ledger`, `SimNetwork` | Yes. They only follow moved pages or classes |

## Are the checks changed since 14e1d628 as strict?

The second model read these changes, and did not run them.

| Check | Finding |
| --- | --- |
| `SeedsTest` | Yes. It only adds an expected failure, for C184. Any broken invariant but `PROGRESS` still fails it |
| `EitherPlaceTest` | Yes. It only adds an expected failure, for C185, which counts calls |
| `FinalRefusalTest` | Yes. It only adds an expected failure, for C186. A saved copy would still fail it |
| `testing/lanes.txt` | Yes. `ClusterFixtureTest` and `FileImportTest` move from `cli` to `cli-2`, with the same cores and flags |
| `promise-list.md` | Yes. No promise or check changed. P93 now names C186. P36 no longer names C158, though [a timed cold writer](cold-starts-timed.md) missed its 30 s at 79d8d9e2, and no run here timed one | [The later runs](cold-writer-catches-up.md) took 14 and 16 s.
