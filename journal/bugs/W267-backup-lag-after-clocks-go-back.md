# W267: a backup hid its lag after the clocks were set back

**Found by** a model that tested the operator's tools. It stored nothing for 50 s, and its lag stayed under 10 s.

**Cause.** The lag was a difference of the log's dates, which stand still until the clocks reach them again.

**Fix.** It is at least the time, by the timer, since the last step that caught up began.

**Test.** `BackupStoreTest.aSlowClockHidesNoLag`.
