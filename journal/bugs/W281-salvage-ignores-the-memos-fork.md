# W281: an older journal made a salvage forget a recovery

**Found by** a model that tested the operator's tools. One folder had its memo and segments, and another was a snapshot from before a recovery. The salvage saved the later transactions under the earlier identity.

**Cause.** The memos were asked only if no journal had a catalog.

**Fix.** A catalog of an earlier era than a memo's is left out. If every journal is from before the recovery, then those journals, and the segments of folders whose memos lack it, count only up to the fork.
A memo also kept the end of an import that a recovery had lost. It now forgets that when the identity changes, and memos of another identity are not asked.

**Cost.** A restore of such a salvage makes its indexes again.

**Tests.** `RecoveryTest.aSalvageTakesNothingThatWasLostFromAFolderOfBefore` and `aMemoForgetsTheEndOfAnImportThatWasLost`. Both failed first.
