# C71: a diff of a long list was `too-large` until it was indexed

## Found by

The journal admitted it, and a model reproduced it on real processes. It was a row of C49.

## How it showed

With the indexers stopped, an entity was given 1,200,000 values in six transactions. The diff over the last was `too-large`, which is final. Once they
were indexed, the same diff was answered.

## Cause

A scan of one entity or family decoded and sorted all its unindexed facts, and charged them to the read.

## Fix

Past 32,768 of them, a transaction that has 256 or more is read from its frame, which is in order already.

Over a million unindexed facts of one entity that all came in smaller transactions still pass the limit.

## Cost

Such a frame is walked from its start. Not measured.

## Tests

`UnindexedListTest`.
