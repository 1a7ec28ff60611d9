# L18. A member did not notice that its log had been removed

**Found by** a model that tested the operator's tools.

**How it showed.** Each member's folder was emptied in turn, as soon as `can-lose` allowed it, with the process left up. `verify` passed, and after a restart the database was gone.

**Cause.** An open file can be written and synced after it has been unlinked. Only a read of transactions opened one by name, and a quiet database has none to read.

**Fix.** After each sync, and before it acknowledges, the journal checks that its path still leads to the open file. Every 200 ms it also looks for each file that it needs. If one is gone the member stands aside and catches up, so `can-lose` does not count it.

**Cost.** One `stat` for each sync, and five listings a second: not measured. `can-lose` may count a member for 200 ms after its files have gone.

**Tests.** `DiskTest.aMemberWhoseFilesAreRemovedUnderItCatchesUp`, `DirectoryLockTest.anOpenFileShowsThatItWasRemovedOrReplaced`; the check `log_wiped_under_member`.
