# C119: after a `recover`, subscriptions and held values said only "has been closed"

**Found by** a model that tested the fix of W95.

**How it showed.** A subscription, a held `Database` and waiting reads failed with `UNAVAILABLE` and no word of a recovery, so nothing told the application to connect again.

**Cause.** Only the `Connection` asked why it had been closed.

**Fix.** Whatever a host's closing ends says so if its era has passed. The code stays `UNAVAILABLE`, as the manual gave it. The manual now says which fork to go back to.

**Cost.** None.

**Tests.** `RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh`.
