# L52: after a refused backup, one bad index cost the earlier backup its whole log

**Found by** a model that tested the operator's tools.

**Cause.** The refused backup left a mark in `forks/`. A restore without an index follows the log as if it were unlisted, and the mark stopped that.

**Fix.** The mark is [no longer written](W221-parents-log-after-recover.md). Where there is one, log that a manifest lists is followed all the same.

**Cost.** None.

**Test.** The end of `LostFilesTest.logFromAfterARecoveryIsNotTakenForItsParents`.
