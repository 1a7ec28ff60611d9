# C37: a crowd of readers of one large claim ended a relay

## Found by

A model that tested long lists.

## How it showed

1,500 readers on one peer wanted a claim of 7 MB while the relay paused for a second. The relay ran out of memory.

## Cause

Each reader asked for the whole claim, and the relay encoded every reply at once.

## Fix

A peer's readers join the fetch of a key that is under way. If its reader gives up, one of them takes over.
A relay still does not count its unsent replies, so it holds one for each peer that asks at the same moment.

## Cost

Not measured.

## Tests

`RelayRaceTest.aCrowdThatWantsOneClaimMakesOneCall`, and the check crowd_on_large_claim.
