# C286: writes that named each other's keys stayed `unavailable`

## Found by

A model that tried to break the fixes of writes.

## How it showed

Once one of two such writes had timed out, every resend of either was `unavailable`. The last fix of W177 caused it.

## Cause

The peer held each behind the other, as a key that it had given up.

## Fix

With a key that it gives up, the peer keeps the keys that it named. A write does not wait for one that follows it in turn.

Part remains. The peer keeps 8 names for a key and looks through 64 keys, which bounds its memory and its time under a lock. A ring that is longer or wider stays `unavailable` on that peer.

## Cost

A short search for each named key that was given up, and the names of at most 16,384 keys.

## Tests

`OneOfferTest.soAreTheyAfterOneWasGivenUp` and `soAreTheyAfterAllWereGivenUp` failed before the fix. `soIsALongRing` is expected to fail.

The finder's script passed in one run on real processes.
