# An import that repaired a duplicate and added `db/unique` stopped all writes

## Found by

A model that tested the writer.

## How it showed

Other writes took 1.3 s with 3 million values, and 2 s with 6 million.

## Cause

The survey ran before the repair, and stopped at the old clash. The serial stage then read the whole attribute.

## Fix

The serial stage throws `NotPrepared`, and the attempt is surveyed again while others write. A survey also passes over what its own transaction retracts.

## Cost

After five spoilt surveys the change is `overloaded`.

## Tests

`EffortTest.aConstraintWhoseClashWasMendedAfterItsSurveyIsSentBackForAnother`.
