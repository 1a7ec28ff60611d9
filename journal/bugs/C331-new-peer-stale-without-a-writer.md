# A new peer is stale for a moment when only the writer is missing

Found by a model that tested the fix of W289, which caused it.

**How it shows.** With both transactors stopped for over 10 s, new connections were stale for 487 and 820 ms, at the log's last t.

**Cause.** Until the log group first answers, a peer goes by its settled date. It first asks only after a pause.

**Fix.** A peer that has caught up as it starts, and is still stale, asks the log group and waits for the answer, within the patience that its catching up already had.
Any other start sends no further message. The fix of W289 stays, since a peer that was far behind passed for healthy for 10 s, which is worse.

**Tests.** The simulation's `FreshnessTest.aPeerIsCurrentWhileOnlyTheWritersAreAway` now starts a peer too. The peer's `oneThatLacksOnlyAWriterIsNot` was expected to fail, but had no log member to ask, so no fix could have passed it. It now has one.
