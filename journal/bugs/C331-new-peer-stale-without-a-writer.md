# A new peer is stale for a moment when only the writer is missing

Found by a model that tested the fix of W289, which caused it. **It is open.**

**How it shows.** With both transactors stopped for over 10 s, new connections were stale for 487 and 820 ms, at the log's last t.

**Cause.** Until the log group first answers, a peer goes by its settled date. It first asks only after a pause.

**Why the fix of W289 stays.** A peer that was far behind passed for healthy for 10 s, which is worse. Asking at once would cut this to a round trip, and was not tried.
To end it, `Peer.catchUp` would have to ask and wait when the peer is stale. That adds a message to a peer's start, which shifts simulated seeds, so it was left out just before a release.

**Test.** `FreshnessTest.oneThatLacksOnlyAWriterIsNot`, of the peer, is expected to fail.
