# C243: a limited writer's many new parts took quadratic time

## Found by

A model that tried to break the fixes of rights. No release had the bug.

## How it showed

An adjuster added 20,000 notes to a claim. It took 2.7 s on 0.5.0, and ended as `unknown-outcome` after [W200](W200-shared-and-deep-parts.md).

## Cause

A speculation kept its last four joined histories. The new read of each part's refs pushed the family out, and it was joined again every few parts.

## Fix

Look-ups have four places of their own.

## Cost

None.

## Tests

`PolicyEffortTest.lookingForOwnersDoesNotMakeAnUnsavedFamilyBeJoinedAgain`.
