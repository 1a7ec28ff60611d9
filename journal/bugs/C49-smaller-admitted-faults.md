# C49: smaller admitted faults

## Found by

The project's own journal and manual admitted them, and a model that tested admitted faults listed them.

## How it showed

Each is a row below. The sightings that have no proved cause are [listed apart](../unexplained-failures.md).

| Fault | Now |
| --- | --- |
| A database that 0.3.0 or earlier restored has reused its parent's entity ids | Reproduced. Fixed for the ids that it has not given yet, and an assumption for those that it has: [see below](#ids-that-an-early-restore-gave-again) |
| In an upgrade from 0.2.0, peers refuse exports until an indexer is upgraded | Dismissed, by reading: an indexer of 0.2.0 cannot sign a whole history, so a refusal is the only true answer. It ends with the upgrade's last step |
| `member replace` can start a second process for a node that is just starting | Dismissed, by reading: the second process exits at the lock on the pid file, and the command goes on with the first. `CommandsTest.replacesALostStorageNode` runs it again once the first has that lock |
| Mutually recursive rules that are asked backwards are `too-large` | Fixed, as C67 (`BackwardRecursionTest`) |
| Half a surrogate pair, as `subs` can make, becomes `?` in CSV | Fixed, as W78 (`CsvTest`): it is `invalid` |
| Sorting millions of unindexed values is quadratic | Dismissed: it costs only time, until the facts are indexed, and the writer bounds them. With its bound nearly reached, a range of 1.8 million took 6.5 s on a loaded machine, against 0.8 s once indexed, and gave the same count |
| `:limit` on over a million values, or a diff of an unindexed giant, can be refused | `:limit` on 1.2 million values was answered, before and after indexing. The diff was refused, and is fixed as C71 (`UnindexedListTest`), but for a list of over a million that came in transactions of under 256 values |
| An indexer retries `corrupt` and `internal` for ever | Dismissed: one whose flushes fail so makes way for a standby after 30 s (`IndexerRaceTest.soDoesOneWhoseFlushesAreCorruptOrFailInside`). By reading, a failing merge keeps the lease, holds up no flush, and goes on once a rebuild has mended its input |
| Rebuilding a large run merges all its pieces in one pass | Fixed, as C69 (`RebuildTest`) |
| Several embedded databases in one process can fill the heap | Reproduced and fixed, as C92. `SmallHeapTest.severalDatabasesShareIt` |
| Small reads in Java are not bounded in number | Reproduced and fixed, as C88. `BacklogTest` |
| A diff of an unindexed giant can be refused | Reproduced and fixed, as C86. `UnindexedGiantTest` |
| A killed relay's file can stay in `/dev/shm` | Dismissed, by reading: it is as the manual says. The file keeps its permissions, and the next relay, a peer that was reading it or `varve down` removes it. Peers must be able to open it by name |
| 25 peers and a relay, all at their limits, need 32.9 GiB | True, by arithmetic. The manual's sizing was wrong and is corrected: 36 GiB, or `--cache 6g`. The default is unchanged, since a smaller cache would not hold the standard load's open claims |
| Simulated recoveries of 8 to 32 s | Reproduced, and dismissed: it is within the 30 s that the simulation allows. Of 304 recoveries in seeds 1 to 150, one took 8 to 16 s, in seed 14. Block reads that the storm had swallowed timed out for 3 s after it, and the writer had worked off its queue after 5 s. A flush waited until 8.5 s for swallowed puts, which is probably what the last write waited for. TCP would have resent them |
| TLS `close_notify` drops the replies of writes that commit | Dismissed: it repeats (of 200 pipelined writes 158 were saved and 157 acknowledged, under TLS 1.2 and 1.3, and all 200 with a plain half-close), but TLS 1.2 requires it and BoringSSL's engine does the same in 1.3. The manual says not to send it early, and silence is an unknown outcome |
| A late attempt through a peer of 0.2.0 commits once 8,192 refusals have passed | Unchanged by W18's fix, which covers peers that send `attempt`. Such a peer shows no date |
| A merge of large runs starts again at each change of indexer | Dismissed, by reading: it costs time and breaks no promise. indexer.md states it, the runs that it merges stay in use, and flushes do not wait for it |
| A split query could keep a lane for good | Fixed |
| The parent of a restored database runs on | Dismissed: they are two databases, and `db` tells them apart |

### Ids that an early restore gave again

Such a database has a fork and no ranges of ids. It went on giving ids that its parent had lost: the next families, and the next members of every inherited one.
Now the first transactor to start draws the ranges, as a restore does, so no further id is given twice. `RestoredIdsTest.aDatabaseThatWasRestoredWithNoSkipGivesNoMoreIdsAgain` shows that.
It costs what any restore's ranges do: new components of older entities go into a second family.

An id that was given twice before then is safe too, now that [a request must name a forked database](../forks.md). Without `db`, or with the parent's, it is `lost-history`:
`RestoredIdentsTest.soDoesAnOrdinaryIdThatAnOldRestoreGaveAgain`. Sent with the new `db`, the parent's id names the new entity. No fix exists for that, and the promises state it as an assumption.

## Cause

A split query's parts hand over their rows after their budgets have closed. If that work fell on a check, the closed budget took a lane, and nobody gave it back.
The rows with numbers have files of their own.

## Fix

A closed budget makes no more checks.

## Cost

None.

## Tests

`BudgetTest`, and those in the rows.
