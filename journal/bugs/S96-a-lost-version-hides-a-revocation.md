# S96: a former group's version of the access list can hide the next revocation

Found by a model that read the fix of [C281](C281-a-token-added-on-an-old-image.md), and shown only in simulated clusters.

**How it shows.** After an old image has changed the list, the next true change can get a number that a peer already holds. That peer then need not wait for the revocation before it shows newer facts. It learns of it at its next poll, normally within a second.

**The first fix.** Only a node that had waited for a lost version numbered on from it. One that already held it, as the image's member does, did not. Now every node that holds more than its list accounts for asks the members.

**Cost.** One call to each member a second, until that is settled. No read or commit waits for it.

**What that left.** If only a peer had heard of the lost version, only it numbered on, until it was restarted.

**The second fix.** A change of the list takes a version of at least a million times the group's generation. That outranks all that an earlier group had, whoever has heard of it, and a node drops its count of lost versions there.
Members never required versions to rise by one. A proposer used that only to tell whether its swap is too far back to be found, and now also looks for the value that it replaced. One of 0.7.0 that races such a change reports an unknown outcome.

**Its cost and limits.** After a change of members, `access_version` jumps, and each reply grows by about two bytes. A command of 0.7.0 skips nothing.
Nor does it help if the old image has itself changed members as often as the true group, or after 4,293 generations.

**Tried, and not kept.** A peer that finds its version lost told the members, which took it up to a bound. The expected failure then passed.
But one such call from any peer, with no old image at all, stalled a node that cannot number on, as one of 0.5.0 cannot. In the simulator it had not recovered after a minute.
So a peer could stop a cluster during its upgrade. By reading, a change made before the members have settled their count would also leave the peer ahead, as now.

**Rejected, by reasoning.**

- Adding the generation to the number that nodes tell each other, and not to the ref's. Nodes learn of a generation at different times, so one could get ahead of a revocation in a sound cluster.
- Having the peer lower its version: it drops a reply's version that is no higher than its own, so it cannot tell whether facts in hand came with a true one. A relay would also raise it again.
- Having the peer wait at each lower version that is new to it: the lost version and the next true one often have the same number.
- Having it start afresh: it would do so again and again while a storage node holds that version.

**Tests.** `FormerGroupTest.theNextTrueChangeOutranksAVersionThatANodeNeverHadToWaitFor` failed first. `andOneOfWhichOnlyAPeerHasHeard` failed before the second fix, and now makes three changes. It did not show the bug until it waited for the peer to hear the image.
