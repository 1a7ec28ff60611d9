# W302: a salvage joined given-up log to a recovered history, if inherited epochs hid the recovery

Found by a model that tested backups. It is a case that the fix of W300 missed.

**How it showed.** A cluster was restored from a recovered one, and then recovered itself. A current keeper with no memo was salvaged beside a member's folder from before that. The backup had the recovered transactions 23 to 26 and then the given-up 27 to 36, and `verify` called it sound.

**Cause.** Epochs carry on through a restore, so the keeper's segments did not show the second recovery. The salvage followed them, and then the old journal, which no tree checks. The keeper's group did show the recovery, but that only added a warning.

**Fix.** The salvage refuses if the group is of a later era than the catalog and the journals, and a journal went on from an unlisted segment that may be of that era.

**Cost.** It also refuses if that segment was in truth from before the recovery, since it cannot tell. The error says which folders to add or leave out. It is not on the path of a read or a commit.

**Left.** If no folder had even the new group, the histories could still be joined. [W309](W309-salvage-splices-with-no-sign-of-the-recovery.md) mends that.

**Test.** `RecoveryTest.itAlsoRefusesIfInheritedEpochsHideTheRecovery`. Without the fix its salvage had the recovered transaction 13 and the given-up 14 to 18. A first form of the test showed nothing: the old journal had every given-up transaction, so no recovered segment was followed. It now damages the first of them. The folders of 0.5.0 that first showed it are now refused.
