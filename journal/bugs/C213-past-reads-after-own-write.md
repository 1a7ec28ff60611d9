# C213: with rights enabled, a peer that lacked its own write refused the past

## Found by

A model that tested rights on a cluster.

## How it showed

A peer acknowledged a write and was then cut off. A pull of a cached claim as of an earlier t was `not-ready`.

## Cause

Rights waited for every write of the peer's own, since any of them might have changed the policy.

## Fix

Only writes that name an operation on the policy are waited for in full. A view waits up to two seconds for the others, so that a move takes effect at once on a sound peer. The first version also waited in full for imports and admins' functions, and a tester pointed out that this kept the bug for them. The rest is left to the lease, as it is on every other peer.

## Cost

A peer that is cut off just after it moved a claim shows that claim's past to its old region until the lease ends.

## Tests

`FilteredViewTest.aPeerThatLacksItsOwnOrdinaryWriteStillReadsThePast`.
