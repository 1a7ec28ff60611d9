# C60. An import of retractions stopped other writes, where many tuples have a ref

**Found by** a model that tested the fixes of the writer. W37's fix caused it.

**How it showed.** With 1.5 million such tuples, an import of 1,000 `db/retractEntity` lines kept other writes waiting for 9 and 15 s.

**Cause.** Each retraction scans those tuples. Small requests are prepared on virtual threads, which nothing preempts, and an import prepares many at once.

**Fix.** The scan runs on a thread that the system can preempt.

**Cost.** Each retraction still makes its own scan, 0.34 s for a million tuples, so such an import is far slower than in 0.4.0. Only an index of those slots would end that.

**Tests.** `TupleTest.theSearchForThoseTuplesIsMadeWhereItCanBePreempted`.
