# C99: a flush of very small facts could outgrow the heap

## Found by

A model that read the indexer.

## How it showed

By arithmetic, and never on real processes: 64 MiB holds 16 million facts of four bytes, sorting takes about 50 bytes for each, and a heap of 2 GiB runs two flushes at once.

## Cause

A flush was bounded only in bytes.

## Fix

No fact counts for less than eight bytes of that bound, so sorting takes about a fifth of such a heap for each flush. The pieces of a run that is being rebuilt are bounded alike.

## Cost

A backlog of such facts makes up to twice as many runs. Not measured.

## Tests

`IndexerTest.aFlushOfVerySmallFactsIsBoundedInFactsToo`, which checks the bound and not the heap. `RebuildTest.aRunOfSmallFactsIsMadeAgainInPiecesOfFewBytes`.
