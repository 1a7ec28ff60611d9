# S78: the lease on tokens did not count a machine's sleep

**Found by** a model that listed what the journal admits, and then shown in the simulation. A peer that woke while cut off would accept a revoked token for five more minutes, however long it had slept.

**Cause.** The age of its access list went by a timer that stands still in sleep.

**Fix.** It goes by that timer or the wall clock, whichever has moved further, as [the lease on rights](../rights-lease.md) does.

**Cost.** One more reading of the clock for each HTTP call. If a peer follows a step of its clock that is longer than the lease, it is `unavailable` for up to a second, until it next hears from the log group.

**Test.** `AccessWatchTest.theListAgesWhileItsMachineSleeps`.
