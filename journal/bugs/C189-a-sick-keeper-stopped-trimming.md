# C189: one full, hung or dead disk stopped trimming, and filled the others

Found by a model that tested storage.

**How it showed.** With one of three storage nodes killed, 1,500 writes passed. With that node up and its disk full, the tail was never trimmed, the other disks filled, and writes stopped after about 950.

**Cause.** Trimming and stand-ins counted any keeper that answered as up, and waited for its copy.

**Fix.** They ask `segments.room`, which now gives no free bytes once segments do not fit, and fails while the disk is hung or dead. A small segment that fits does not clear the refusal of a large one. A hung keeper refuses puts, checks and deletions at once. See [fitness](../fitness.md).

**Test.** `SickKeeperTest`, for each of the three faults.

**Cost.** One call to each keeper whenever a stretch lacks a copy. A sick keeper of 0.5.0 still passes for fit.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
