# C69: rebuilding a large run merged all its pieces at once

## Found by

A model that tested storage, by reading. It was a row of C49.

## How it showed

In a test, a rebuild read 162 pieces together. A run of billions has over a thousand, and each takes buffers in every task of the merge. No real
indexer was seen to run out of memory.

## Cause

`Rebuilder` wrote a run for each flush's worth of the log, and merged them in one pass.

## Fix

It merges 16 at a time, in tiers, and lets each piece be deleted once it is merged.

## Cost

A run of more than 16 pieces is written once more for each factor of 16. Not measured.

## Tests

`RebuildTest.aLargeRunIsMadeAgainFromAFewPiecesAtATime`.
