# C208: the manual's way out of a five-member stall did not work

Found by a model that followed the manual.

**How it showed.** A zone with two members was lost, and a third restarted. Starting one of the two, as advised, left only two voters.

**Cause.** The advice was wrong. A member that has just started is no voter, and three of five that may all be on old disks could hide a commit. The rule cannot be weakened.

**Fix.** The manual says to start every member of the lost zone, on empty disks if need be.

**Test.** `RestartTest.fiveMembersResumeOnceEveryLostOneRunsOnAnEmptyDisk` follows the new advice. No code changed, so it passed before too.

**Cost.** None.
