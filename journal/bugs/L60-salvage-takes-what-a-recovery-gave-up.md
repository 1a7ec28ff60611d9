# L60: a salvage with no journal took what a recovery had given up

Found by a model that tested the operator's tools. It is a case that the fix of [W281](W281-salvage-ignores-the-memos-fork.md) missed.

**How it showed.** A keeper was down while `recover` gave up t = 4 to 27. Later every journal was lost. A salvage with that keeper's folder saved the given-up transactions under the recovered identity, in place of three that had been acknowledged.

**Cause.** Segments counted only up to the fork if the journals were from before it. With no journal, or a current one, every folder's segments counted in full.

**Fix.** A folder's segments count only up to where the database left the one in that folder's memo, whatever the journals say.

**Left, by reading.** A folder with no memo, or whose memo has the recovery while it still holds given-up segments, counted in full. [W300](W300-salvage-joins-given-up-log.md) mends that, and replaces this fix.

**Cost.** If a folder's memo missed a recovery, its later segments count only where the catalog lists them or another folder has them. It is not on the path of a read or a commit.

**Test.** `RecoveryTest.norFromItsSegmentsWhenEveryJournalIsLost`, in `audit`, failed without the fix: the salvage ended at 14, and the fork was at 11.
Its first form wrote a transaction after the recovery, and did not show the bug.
