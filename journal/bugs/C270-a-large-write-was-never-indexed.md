# C270: over a slow link, one large transaction stopped indexing

Found by a model that tested slow networks.

**How it showed.** The indexers sent at 50 Mbit/s. A write of 15 MB was not indexed after two minutes, 1,100 MiB and six takeovers.

**Cause.** Segments shared a connection with the indexer's short calls. One of those timed out behind them and ended the connection, and the lease lapsed too.

**Fix.** Segments go on a second connection, as large appends do. A put waits 1.5 s longer for each MB. In one run, that write was indexed in 19 s, with 68 MiB sent and no takeover.

**Cost.** One more connection from each indexer to each keeper.

**Test.** `testing/checks/large_write_is_never_indexed.py`, which needs root and `tc`.
