# The record of 0eddef55

A model that had not written the code made two runs, once each, on 10 cores of a busy machine. Neither lost a write or gave a wrong answer.

| Run | Verdict |
| --- | --- |
| `testing/promises/run.py --seed 161001 --faults writers --seconds 200` | No violation in 176,671 calls, 62,000 transactions and 8 faults. All 82 planted errors were caught |
| `bin/test relay-faults`, whose seed is always 1 | **639 `KNOWN_BASIS_FAILED`**, where b26fa9da had 180. Nothing else broke in 16 faults and 185,987 transactions |

In the first run, none of 40,566 held reads failed during a failover, and none of 21,948 at other times. Reads that no check requires to succeed
went unanswered or were refused 6,404 times. The cluster was whole 4 to 20 s after each fault. The largest peer had 644 MiB resident.

Not run: faults of storage, members, clocks, disks, zones and packet loss, and the `late` retries. Neither run uses sign-in, rights, search, extracts,
Python or an object store. [The list of promises](../testing/promises/promise-list.md) says what checks those.
The fix of C179 and the change to when a relay copies a shard came after this commit.

## C161 still shows, and more than before

The lane prints `ok`, since it expects failed reads. Of all 288,591 reads, 1,361 timed out, against 433 of 280,916 on b26fa9da.

| Seconds into the load | Fault | Reads that timed out |
| --- | --- | --- |
| 5 to 20 | The first two, which each cut a relay off and lose the writer | 1,125 |
| 40 to 50 | One relay is paused and the other killed, so peers first turn to storage | 51. Another 162 were refused as `overloaded` |
| 75 to 80 | `relay-1` is cut off and the writer lost, soon after both relays were restarted | 174 |
| 140 to 145, and 200 to 205 | The same fault in the last two rounds | 5 and 6 |

So the failures have moved. On b26fa9da nearly all followed two cuts of `relay-2`. Here the last three cuts of `relay-2` timed no read out, and five in six
of the time-outs came while every process was new. In those first seconds writes stopped for up to 7.1 s.

The cause was not found. It looks like C24, but that was not shown. One run of each commit, with other work on the machine, does not show whether the code got worse.

## The eight checks that were looser at 53c627b0

[That record](record-53c627b0.md) compared them with 0c157f71. Five are as strict again, one is in part, and two are not.

| Check | Strict again? |
| --- | --- |
| `DeadlineTest` | Yes. A relay is left after one read, which must now succeed |
| `PreparationLimiterTest` | Yes. The queue must be short after 110 requests |
| `AdmissionTest` | Yes. Work is dropped at its own deadline |
| `FamilyStoreTest` | Yes. Under 6 layers |
| `PagesTest` | Yes. Under 4 runs of pages |
| `RelayRaceTest` | In part. A failing relay is left after one read. A cached list that runs in the relay must cost exactly one call, where it once cost none |
| `RelayOverloadTest` | No. Its relay still declines a query, where it used to fail the call |
| `BackupTest` | No. It still counts leftover files only among the pieces, after the grace period. The manual promises that period |

## Are the changed checks as strict as at 48d812ae?

These were read up to c80b205b. No check of a right answer or a saved write was loosened. No code in `testing/faults`, `testing/promises` or `testing/checks` changed.

| Check | Finding |
| --- | --- |
| `PeerOverloadTest` | Stricter, with two new cases and a new bound. One case now refreshes its peer's news first, and keeps its assertions |
| `SeedsTest` | Both. It must also reach a relay's disk. But a scripted trial now counts towards its coverage, so the random seeds need no longer reach what that does, such as a follower's jump. The seeds and invariants are the same, and four more scripted trials must jump |
| The simulation's `Setup` | Yes. Relays get copies on disk, with no further random draw |
| `DeadlineTest`, `SmallHeapTest` | Yes for the old methods. But both exempt the new `Database.as`, which waits for the newest basis and reads the policy once rights are enabled. Neither test enables them |
| `AdmissionTest` | Yes. A loading relay has exactly 4 places, where it had exactly 6 |
| `FullHeapTest` | Yes, with `TlsNetworkTest`. Its case of a lost opening was deleted, and two cases of that on real sockets came later. It now fails the server's loop, and the client's reading of a reply |
| `BackupTest`, on lost files | No, by design. A lost manifest is named but no longer stops a restore, which must reach the last transaction from the copy. A lost copy need not be named |
| `BackupStoreTest` | Not the same bound. It requires three refused keys, where it required one table of them |
| `ReadCostTest` | Not the same bound. Two cases went with the cache of whole extents. `SegmentCacheTest` and `ClosedClaimsTest` require reads with no fetch from the disk's copies instead |
| `ExtensionTest` | No, by design. A plan that called a function now holds until what it read changes. Both sides of that are asserted |
| `RareLargeValuesTest`, `RunsModelTest`, `NewUniqueTest`, `FixtureTest`, `WorkersTest`, `LayoutTest`, `bin/test-install` | Stricter. C175's expected failure must now pass |
| `EffortTest` | Yes. It adds a case, and an expected failure for C177 |
| `CallsTest` | Yes. Its exact list loses five calls and gains one |
| `differences.txt` | Yes. It adds how `fulltext` differs from Datomic's |
| `ThreadedWriterTest`, `EitherPlaceTest`, `RelaysTest`, `IndexerTest` and the other tests of peer and server | Yes. They only follow changed interfaces, or add cases |

## And as at 8a3900f3?

| Check | Finding |
| --- | --- |
| `Auditor` | Yes. Two messages now begin with `WRONG`, so that the script for two cores cannot excuse them |
| `LocalCluster` | Yes. It adds zones, and its plain layout is the same |
| `LocalRun` | Stricter. A trial with no takeover still fails the run, and the record is now audited too. The new run in zones allows no failed read |
| `App` | Stricter. A read must look its date up within its own time limit |
| `plant.py` | Stricter. The plant of a slow date went with its allowance, and four are new |
| `restores.py` | Stricter. Writes name the restored database, and one that names none must be refused |
| `Ledger` | Stricter. It also watches forwarded offers |
| `Setup` | Yes. It varies more settings, and adds zones. Those draws make each seed's run another than it was |
| `Lab`, `Simulate` | Yes. They add runs in zones |
| `Operator`, `Rotation` | Yes. Only names changed |
