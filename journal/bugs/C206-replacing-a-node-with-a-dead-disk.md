# C206: `member replace` hung on a node whose disk had died

Found by a model that tested storage.

**How it showed.** The node ran on with a disk that gave EIO, and the command waited for its segments without end.

**Cause.** Any keeper that answered was drained, and the wait never looked at it again.

**Fix.** A keeper is drained only if its disk [works](../fitness.md). Otherwise it is struck off, once other copies have been read. The same happens if it or its disk is lost for 30 s during the drain.

**Test.** `SickKeeperTest.itLeavesTheListThoughItFallsSickAsItDrains`.

**Cost.** None.
