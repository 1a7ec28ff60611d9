# An idle `ImportWriter` did not say that the database had been recovered

**Found by** a model that tested the fixes of peers, as a lead. The fixer reproduced it in the simulation.

**How it showed.** After a recovery, `add` gave `UNKNOWN_OUTCOME` where the manual has `LOST_HISTORY`. Worse, `flush` and `close` returned, and so called saved what the recovery may have given up.

**Cause.** The writer knew of a recovery only as a failure of its sending task, which it took for an interrupt. A flush with nothing to wait for never looked at that.

**Fix.** Each call first asks whether its connection's era has passed, as the connection's own calls do. One that is already waiting still gets `UNKNOWN_OUTCOME`, which is true of it.

**Cost.** One read of a field for each call.

**Test.** `ImportOrderTest.aWriterThatWasIdleThroughARecoverySaysSo`. Before the fix, its `flush` returned.
