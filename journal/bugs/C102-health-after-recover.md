# C102. After a `recover`, an application's health check failed and blamed the log group

**Found by** a model that tested the fix of W10, which caused it.

**How it showed.** `status()` was healthy for ten seconds though the peer was closed, and then stale for a wrong reason, until some other call opened the new database.

**Cause.** It asked the closed peer, which did not know why it had been closed.

**Fix.** See W95. `status()` is stale at once, and says to connect again. It does not become healthy by itself, since that connection can answer nothing.

**Cost.** As for W95.

**Tests.** `RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh`; the check `health_after_recover`, rewritten to connect again when it is told to.
