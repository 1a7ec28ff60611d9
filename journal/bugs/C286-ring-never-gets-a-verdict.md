# C286: writes that named each other's keys stayed `unavailable`

## Found by

A model that tried to break the fixes of writes.

## How it showed

Once one of two such writes had timed out, every resend of either was `unavailable`. The last fix of W177 caused it.

## Cause

The peer held each behind the other, as a key that it had given up.

## Fix

With a key that it gives up, the peer keeps the keys that it named. A write does not wait for one that follows it in turn.

The first fix kept 8 names for a key and looked through 64 keys, so a longer or wider ring stayed `unavailable`.
The writer had the same fault. It kept only the head of each chain, so a ring that had once waited for a key outside it never got a verdict.

Both of those are deleted. Peer and writer share `KeyGraph`, which keeps every name and searches to the end. A write still waits for the keys that it names outside its ring.

Its memory is a [stated limit](../../docs/internals/memory.md#queues), of 100,000 links. Some limit there must be, since a loader may add to a dead chain for ever. Past it a ring looks like a chain, and refusing that would be W177 again.

## Cost

Up to 16 MiB in a peer and in the writer, while chains have no verdict. A write is searched for only if it would wait, and another such write names it.

## Tests

`OneOfferTest.soAreTheyAfterOneWasGivenUp` and `soAreTheyAfterAllWereGivenUp` failed before the first fix. `soIsALongRing`, `soIsARingWhoseLinksNameManyOthers` and `soIsARingThatHasWaitedAtTheWriterForAnotherKey` failed before the second. `KeyGraphTest` has the limit.

The finder's script passed in one run on real processes after each.
