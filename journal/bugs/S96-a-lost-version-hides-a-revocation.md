# S96: a former group's version of the access list can hide the next revocation

Found by a model that read the fix of [C281](C281-a-token-added-on-an-old-image.md), and shown only in simulated clusters. **One case is fixed, and one is open.**

**How it shows.** After an old image has changed the list, the next true change can get a number that a peer already holds. That peer then need not wait for the revocation before it shows newer facts. It learns of it at its next poll, normally within a second.

**Fixed.** Only a node that had waited for a lost version numbered on from it. One that already held it, as the image's member does, did not. Now every node that holds more than its list accounts for asks the members.

**Cost.** One call to each member a second, until that is settled. No read or commit waits for it.

**Open.** If only a peer has heard of the lost version, only it numbers on, until it is restarted. By reading, a change that is made before a node has settled its count can be hidden too.

**Rejected, by reasoning.**

- Letting peers spread their version: any peer could then make every node wait.
- Having the peer wait at each lower version that is new to it: the lost version and the next true one often have the same number.
- Having it start afresh: it would do so again and again while a storage node holds that version.

**Tests.** `FormerGroupTest.theNextTrueChangeOutranksAVersionThatANodeNeverHadToWaitFor` failed first. `andOneOfWhichOnlyAPeerHasHeard` is expected to fail. It did not show the bug until it waited for the peer to hear the image.
