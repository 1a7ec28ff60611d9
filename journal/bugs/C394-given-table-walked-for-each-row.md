# C394: a given collection was walked for each row

## Found by

A model that tested Datalog.

## How it showed

A map of 15,000 claims timed out against 30,000 rows.

## Cause

Each call measured its arguments, `contains?` searched in turn, and tuples were hashed by one column.

## Fix

A look-up does not measure an argument, which is sorted once and searched. Tuples are hashed by all their bound columns. A collection inside an argument is still walked.

## Cost

One array for each argument that is searched.

## Tests

`CountedWorkTest.aLookUpDoesNotWalkWhatIsGiven`, which counts allocation at two sizes.
