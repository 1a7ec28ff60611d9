# S65: an adjuster put a claim out of reach through a condition's path

## Found by

A model that tested rights on a cluster.

## How it showed

She deleted the address through which her rule reached a claim, or moved the claim's policy south. Both committed.

## Cause

The guard listed forbidden moves. It looked along paths only for gains, and excused any ref whose target was deleted.

## Fix

`RightsShift` compares her rights before and after, for every entity that a change bears on: back along paths, and down through parts.

## Cost

She can no longer delete a claim and leave payments that she reached through it. A transaction that moves over 100,000 entities between her rules is `too-large`.

## Tests

`GuardedWritesTest.noRecordIsPutOutOfReachThroughAPath`. `PolicyTest.anAdjusterWorksOnTheirOwnClaims` had allowed just such a deletion, and now pays on another claim.
