# C90. After a failed sync, a member forgot the clock of one that was down

**Found by** a model that read the log.

**How it showed.** In a simulation with one member down, the other two each had a sync fail. One slow clock then stopped writes.

**Cause.** The samples of the clocks were dropped whenever the journal was opened again.

**Fix.** They last as long as the process.

**Cost.** None.

**Tests.** `ClockTest.norDoesItAfterAFailedSync`.
