# C59. An Error that a function threw inside `forEachRemaining` deposed the writer

**Found by** a model that tested the fixes of the writer. The fixes of C10 and C23 caused it.

**How it showed.** The caller got `unknown-outcome` in place of a conflict, and the writer started again as a standby.

**Cause.** A function sees iterators through a proxy, which takes any Error beneath a call for trouble in Varve's own read. `forEachRemaining` runs the function's lambda beneath such a call.

**Fix.** An iterator's default methods run on the proxy, so only `hasNext` and `next` are watched.

**Cost.** None measured.

**Tests.** `ExtensionTest.anErrorOfAFunctionsOwnIsARefusalButAFailedReadIsNoVerdict`, with two arguments.
