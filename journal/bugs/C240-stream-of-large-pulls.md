# C240: a streamed query of large pulls was too-large

Found by a model that tested the clients.

## How it showed

150 claims of 600 kB each could not be streamed, and the error said to stream them.

## Cause

The first 128 rows were pulled in one budget, and the batch shrank only after it had succeeded.

## Fix

A batch that is too large is halved, down to one row.

## Test

`CountedWorkTest.aStreamOfPullsNeedsRoomForOnlyOneRow`.

## Cost

None.
