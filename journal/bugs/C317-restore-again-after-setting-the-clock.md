# C317: a restore was refused again after the clock was set

**Found by** a model that tested the operator's tools. It set a slow clock, as a refusal advised, and the same restore then said that the clock was ahead of storage's.

**Cause.** The storage nodes of the first try had recorded the slow clock, and took the right time for a jump. They ran only during the restore, so `accept-clock` could not reach them.

**Fix.** A restore deletes that record for the nodes that it starts itself. They then believe the clock, as in a new directory.

**Test.** `OldDirectoryTest.aRestoreBelievesAClockThatWasSetSinceItsNodesLastRan`, which failed first.
