# W62. `varve transact` said `conflict`, and a held request of its earlier run was saved afterwards

**Found by** a model that tested the fixes of the writer. It is another form of W18.

**How it showed.** A second run sent attempt 1, which a proxy held. A third run was refused as attempt 0, and reported that. The held request then committed.

**Cause.** A refusal settles only the attempts up to its own, and each run began again at 0.

**Fix.** Unless it has just drawn the key, the command reports a refusal only after sending the request again with the time in milliseconds as its attempt. The first request has none, so that
a peer of 0.4.0 still takes it. A run on a machine whose clock is behind an earlier run's can still be below that run's attempt.

**Cost.** A refused transaction with a key is sent twice. A peer of 0.4.0 refuses the second for its `attempt`, and that message hides the first refusal.

**Tests.** `CommandsTest.runningTransactAgainSendsARefusedRequestAnew`, whose held request is now refused.
