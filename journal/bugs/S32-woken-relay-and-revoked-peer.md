# S32: a relay that was frozen through a revocation served the revoked peer newer facts

A model that fixed S26 saw it by reading, and another reproduced it in a simulated test. It was never shown with real processes.

**Cause.** A relay refused certificates by whatever list it had, and took in new facts without waiting for a newer one.
It also answered polls that it had taken before it heard the list.

**Fix.** [Facts wait for the list's version](../revocation.md#facts-wait-for-the-list). A connection is closed in place of a reply if its caller has been revoked meanwhile.

**Cost.** See there. Tests: `WokenRelayTest`, `LateRevocationTest` in node, and `TlsNetworkTest.aCallThatWaitsThroughItsCallersRevocationIsNotAnswered`.
