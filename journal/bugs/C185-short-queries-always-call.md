# C185: a short query always calls a relay

## Found by

[The comparison with rivals](../rivals-0.5.0.md), which has the figures.

## Cause

[Queries run in relays](../queries-in-relays.md) so that hundreds of quiet peers need not compile the engine or fetch their data. One busy peer on a small store lost by that.

## Fix

Such a peer follows the feed, and runs its queries itself: see [the short path](../short-path.md#one-busy-peer).

## Tests

`EitherPlaceTest.aQueryThatIsAskedVeryOftenComesToNeedNoCall`, and two of `ShortPathTest`.
