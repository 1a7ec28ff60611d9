# C266: a continuous backup with a slow clock showed no lag while it saved nothing

**Found by** a model that tested the operator's tools.

**Cause.** The lag was the backup machine's clock less the last date that had been shipped.

**Fix.** It uses `LogClock`: the later of that clock and the log's time, which its timer carries forward.

**Cost.** One small call to a log member every ten seconds.

**Test.** `BackupStoreTest.aSlowClockHidesNoLag`.
