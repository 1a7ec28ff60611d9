# W309: a salvage joined two histories if no folder showed the recovery

Admitted as a limit of [W302](W302-salvage-splices-after-a-second-recovery.md), and then reproduced in the simulator.

**How it showed.** A cluster was restored from a recovered one, and then recovered itself. A damaged journal from before that was salvaged beside a current folder with no journal or memo.
The backup had the recovered transaction 13, and then the given-up 14 to 18, whose dates were 12 s earlier. `verify` called it sound.

**Cause.** The salvage refused only on a sign of a recovery. But nothing checks that a journal continues a segment, so that join needs proof that the two are of one history.

**Fix.** A journal may go on from a segment only if the catalog lists that segment's job, or its epoch rules out a later era. Otherwise the salvage refuses.

**Rejected, by reasoning.** Refusing dates that go back. An import chooses its own dates.

**Cost.** In a cluster that was restored from a recovered one, it also refuses such a join if there was no second recovery. Leaving out the older folder then saves the segments' log.

**Test.** `RecoveryTest.itAlsoRefusesIfInheritedEpochsHideTheRecovery` failed first, with no journal in the current folder.
