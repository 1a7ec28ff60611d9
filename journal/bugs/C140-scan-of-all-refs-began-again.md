# C140. A scan of all refs went back to its start to find its place

**Found by** a model that read `Resumable`.

**How it showed.** Only in tests of the parts. A scan is opened again when a read fails, its runs are collected, or the collector takes its buffers. One of the whole of VAET then read and passed over
every fact that it had given, within one step. Far into a large database that takes longer than a step may. After a failed read each new try began again too, so the scan could never go on.

**Cause.** Only AVET was narrowed by value.

**Fix.** VAET is narrowed in the same way. A scan still passes over the facts of the one value at which it stands.

**Cost.** None.

**Tests.** `ResumableTest.aScanOfAllRefsDoesNotStartAgainWhenItsBuffersAreTaken` and `aScanOfAllRefsDoesNotStartAgainAfterAFailedRead`. The other tests there check that it gives each fact once.
