# C290: a backup with a wrong clock deleted pieces under a restore

**Found by** a model that tested the operator's tools, by reading. A test then showed it for a clock that was seven hours fast, and for one that had been seven hours slow.
A clock that had once been a month fast kept old pieces for that month.

**Cause.** Manifests were dated, and expired, by the clock of whichever machine ran the backup.

**Fix.** Both use the time of most log members. A stopped cluster has no clock but that of the machine which holds it.

**Cost.** One call to each member when a backup starts, and at each update.

**Test.** `BackupStoreTest.theBackupsOwnClockNeitherShortensNorLengthensThatTime`, which failed before the fix. Four older tests moved only the backup's clock to pass six hours, and now move every clock.
