# C49: smaller admitted faults, and failures that nobody has explained
Status: open

## Found by

The project's own journal and manual admitted them, and a model that tested admitted faults listed them.

## How it showed

Each is a row below. Only the first is known to be open, and six failures are still not explained.

| Fault | Now |
| --- | --- |
| A database that 0.3.0 or earlier restored has reused its parent's entity ids | Reproduced, and open for ordinary ids: `RestoredIdentsTest.anOrdinaryIdThatAnOldRestoreGaveAgainNeedsItToo` is expected to fail. W12's fix covers ids with idents there too. The rest could only be refused, which would stop every program that writes by id without `db` |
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
| Reads of 3 to 6 s beside a full storage disk, from C48 | Dismissed: not reproduced. With one of three disks full and writes going on, none of 1,640 reads failed, and the slowest took 0.18 s. Both sightings were on shared cores, where the clients stalled too |
| A call had not returned after 80 s | Cannot be told, as no thread dump was taken. Both candidates are closed: the harness's client now has a limit, and since C7 every read in Java has one. Not seen again in `DeadlineTest` |
| A saturated writer all but stopped for 6 s | No fix is known to explain it, and it was not tried again. Three likely causes had gone before 0.4.0, and six runs then did not show it |
| Commits stopped four times for 0.12 to 0.44 s | Not explained, and not tried again: it took four machines. It breaks no promise |
| An export within the limit was `too-large` twice, and then passed | C86 explains it: that message, for a large entity, until it is indexed. A page of history reproduced it. The export itself was not repeated |
| A write of 31 MB failed on a slow link, on a loaded machine | C13 most likely explains it, and its checks cover such a write. Not tried at that load |
| Simulated recoveries of 8 to 32 s | Not traced, and no seed was recorded. C14 explains two stalled seeds of that length (C17), which may be the same |
| 130 MiB of a peer's resident memory | Not explained, and not tried again. It is outside the JVM's own accounts, and peers stayed within 768 MiB with it |
| TLS `close_notify` drops the replies of writes that commit | Dismissed: it repeats (of 200 pipelined writes 158 were saved and 157 acknowledged, under TLS 1.2 and 1.3, and all 200 with a plain half-close), but TLS 1.2 requires it and BoringSSL's engine does the same in 1.3. The manual says not to send it early, and silence is an unknown outcome |
| A writer with a heap of 1 GB ran out of memory just after a takeover, once | Not reproduced. Two transactors of 1 GB went through four pauses of the writer, under 200 clients that changed 200 claims of 2 MB or 6,000 notes, and neither ran out. Its cause was never traced, and may have been C1's |
| A late attempt through a peer of 0.2.0 commits once 8,192 refusals have passed | Unchanged by W18's fix, which covers peers that send `attempt`. Such a peer shows no date |
| A merge of large runs starts again at each change of indexer | Dismissed, by reading: it costs time and breaks no promise. indexer.md states it, the runs that it merges stay in use, and flushes do not wait for it |
| A split query could keep a lane for good | Fixed |
| The parent of a restored database runs on | Dismissed: they are two databases, and `db` tells them apart |

## Cause

A split query's parts hand over their rows after their budgets have closed. If that work fell on a check, the closed budget took a lane, and nobody gave it back.
The rows with numbers have files of their own.

## Fix

A closed budget makes no more checks.

## Cost

None.

## Tests

`BudgetTest`, and those in the rows.
