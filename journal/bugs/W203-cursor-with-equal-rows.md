# W203: a cursor missed a change of rights among equal rows

## Found by

A model that tested rights on a cluster.

## How it showed

The reserves 100, 500, 500 and 900 were paged by two, and the first claim moved south in between. The pages were [100, 500] and [900], with no error.

## Cause

The cursor held a hash of the last row alone, and its equal neighbour had taken its place.

## Fix

It holds a checksum of every row so far, which each page extends. A history's cursor kept only the last, which was [W226](W226-history-cursor-after-a-move.md).

## Cost

The check of a later page now hashes all earlier rows, which had to be sorted anyway. A cursor that 0.5.0 gave under a policy is `invalid`.

## Tests

`PolicyTest.evenIfTheRowsAtThePagesEndAreEqual`.
