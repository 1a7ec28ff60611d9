# C144. A crowd of histories of large values ran a peer out of memory

**Found by** a model that made the calls of `SmallHeapTest` through a relay.

**How it showed.** 130 threads asked for histories or diffs of values of 3 MB, with a peer, its relay and storage in one heap of 512 MiB. About half of the runs ran out of it. A heap dump had 150 MB
of finished rows in `Histories.changes`.

**Cause.** Rows were counted while they were read, and no longer while their transactions' authors were fetched. Through a relay, or from cold storage, a crowd can wait there.

**Fix.** They are counted during that wait too.

**Cost.** Such a crowd gets `overloaded` sooner.

**Tests.** `LargeValuesTest.theRowsOfAHistoryAreCountedWhileTheirAuthorsAreFetched`.
