# With one indexer silent, checkpoints timed out at five a second

## Found by

A model that tested the clients.

## How it showed

With an indexer paused, 55 of 75 checkpoints timed out, and none succeeded again while the load lasted. The fix of S18 had caused it.

## Cause

Checkpoints were signed one at a time, and each waited 200 ms twice for the silent indexer.

## Fix

All that are waiting share one turn, and so one exchange before and one after. Each is still checked against all that is known, and is given out only after the second exchange.

## Cost

A checkpoint waits for the others of its turn. Not measured.

## Tests

`ExportTest.aSilentIndexerDelaysManyCheckpointsNoMoreThanOne`; the check `checkpoints_with_silent_indexer`.
