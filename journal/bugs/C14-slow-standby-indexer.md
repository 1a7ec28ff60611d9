# C14: a slow standby indexer stalled all indexing

## Found by

The simulation, at seed 6334, and a model that tested storage.

## How it showed

With a backlog, and a standby that ran 5% of the time, nothing was indexed for a minute or more.

## Cause

The active indexer waited for a shared flush as long as the standby answered, and flushes are published in order.

## Fix

It gives a shared flush up after twice the time of its own last full one, and no sooner than 6 s. The standby rests, and the flush is done again under new names. A merge on a slow standby still has no limit: it holds up no flush.

## Cost

A standby that is less than half as fast as the active indexer no longer helps with large pieces. Not measured.

## Tests

`IndexSchedulerTest.aStandbyThatAnswersButHardlyWorksHoldsNoFlushUp`. The check `slow_standby_indexer`.
