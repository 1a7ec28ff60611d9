# S96: a former group's version of the access list can hide the next revocation

Found by a model that read the fix of [C281](C281-a-token-added-on-an-old-image.md), and shown only in simulated clusters. **One case is fixed, and one is open.**

**How it shows.** After an old image has changed the list, the next true change can get a number that a peer already holds. That peer then need not wait for the revocation before it shows newer facts. It learns of it at its next poll, normally within a second.

**Fixed.** Only a node that had waited for a lost version numbered on from it. One that already held it, as the image's member does, did not. Now every node that holds more than its list accounts for asks the members.

**Cost.** One call to each member a second, until that is settled. No read or commit waits for it.

**Open.** If only a peer has heard of the lost version, only it numbers on, until it is restarted. By reading, a change that is made before a node has settled its count can be hidden too.

**Tried, and not kept.** A peer that finds its version lost told the members, which took it up to a bound. The expected failure then passed.
But one such call from any peer, with no old image at all, stalled a node that cannot number on, as one of 0.5.0 cannot. In the simulator it had not recovered after a minute.
So a peer could stop a cluster during its upgrade. By reading, a change made before the members have settled their count would also leave the peer ahead, as now.

**Rejected, by reasoning.**

- Having a change of the list raise the ref's version by the group's generation. That would outrank every lost version, 0.5.0 could hold it, and it looks like the whole fix.
  But a proposer tells whether its swap won from versions that rise by one, so it changes the consensus on refs, also for proposers of 0.5.0. It is not small, and was not built.
- Having the peer lower its version: it drops a reply's version that is no higher than its own, so it cannot tell whether facts in hand came with a true one. A relay would also raise it again.
- Having the peer wait at each lower version that is new to it: the lost version and the next true one often have the same number.
- Having it start afresh: it would do so again and again while a storage node holds that version.

**Tests.** `FormerGroupTest.theNextTrueChangeOutranksAVersionThatANodeNeverHadToWaitFor` failed first. `andOneOfWhichOnlyAPeerHasHeard` is expected to fail. It did not show the bug until it waited for the peer to hear the image.
