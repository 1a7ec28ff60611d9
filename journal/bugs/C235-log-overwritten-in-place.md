# C235: a member did not notice that its log was overwritten in place

Found by a model that tested the core.

**How it showed.** An earlier copy of a running member's log was put back with `cp -r`. The member went on acknowledging writes, and found the loss only at its next start.

**Cause.** It compared only the file's inode, which `cp` keeps.

**Fix.** It compares the file's size before each write and after each sync, and the sizes of its newest 32 files every 200 ms. The scrub covers older ones.

**Test.** `DiskTest.aLogThatIsOverwrittenInPlaceAcknowledgesNothingMore`.

**Cost.** Two `fstat` calls for each sync of the journal.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
