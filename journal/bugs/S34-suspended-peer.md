# S34: a peer whose machine was suspended showed a revoked token newer facts

**Cause.** A peer trusted its list for 2 s by `System.nanoTime`, which stands still while a machine is suspended. So on waking it took an old list for a fresh one.
With SIGSTOP and a library that takes the pause off that clock, a fact saved after "Revoked" was read in 2 of 4 trials.

**Fix.** [Facts wait for the list's version](../revocation.md#facts-wait-for-the-list), and no clock is asked. The same trial then gave `unauthorized` 4 times of 4.

**Cost.** See there. Test: `LateRevocationTest.aSuspendedPeerStaysAtItsBasisUntilItHasTheList` in node, for each of the four ways in which facts reach a peer.
