# C300: `restore --as-of DATE` lost DATE, if an import had once been resumed

**Found by** a model that tested the operator's tools.

**Cause.** A date that an earlier restore lost is spared if the log has a later transaction in that span. The second restore cut that one off.

**Fix.** A restore that does so empties the earlier fork's span. Its own takes over from the cut.

**Test.** `BackupTest.datesThatAResumedImportPassedOutlastARestoreToOneOfThem`.
