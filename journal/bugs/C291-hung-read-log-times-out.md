# C291: reads timed out while the disk of the log of reads hung

**Found by** a record of clients' requests: `testing/promises/run.py --seed 950001 --rate 150 --seconds 90 --disks --alone --faults fill_read_log,hang_read_log,kill_peer` had 114 time-outs, where the manual says `unavailable`.

**Cause.** A read waited for its row until its own time limit. The peer failed its health only after 10 s, and even then took more reads.

**Fix.** A read that reaches its limit while it waits for its row is `unavailable`. After 4 s, the time that storage nodes allow their disks, the peer refuses all that wait and all that come, and fails its health. That time is counted in ticks, so a paused peer does not blame its disk.

The same mistake was in the check of tokens, which read `revoked-tokens` on the network's threads. A thread of its own does that now. While it hangs, the node goes by the cluster's list and the file's last content.

**Cost.** One sync of over 4 s fails the reads that wait for it, however patient they are.

**Test.** `ReadLogTest.readsAreUnavailableWhileItsDiskHangs`, which failed before the fix, and `OldDirectoryTest.aFileThatIsHalfPutBackCallsNoTokenRevoked`.
