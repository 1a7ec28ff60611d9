# C111: listing or deleting segments failed with a code that depended on the first keeper

## Found by

A model that ran `RandomFaultTest` with 400 seeds.

## How it showed

At seeds 125 and 352 a delete failed as `unknown-outcome`, where a put or a read would be `unavailable`. No segment was lost.

## Cause

In both, the network was losing messages, one keeper was dead or cut off, and no other's reply came. The client passed on one keeper's failure as it was. That is
`unknown-outcome` for a timeout, even of a mere listing.

## Fix

When no keeper answers, both calls are `unavailable`, as a put is. As with a put, some keepers may have acted, and at seed 125 they had. Repeating is harmless, and
`SegmentStore` says so.

## Cost

None.

## Tests

`PutTest.everyCallIsUnavailableWhileAllKeepersAreSilent`. `RandomFaultTest` is unchanged, and passes with 400 seeds.
