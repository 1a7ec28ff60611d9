# C17: two seeds of the simulation broke `READS_KEEP_WORKING`

## Found by

The simulation.

## How it showed

Seeds 6334 and 8731 each had a read fail during an outage.

## Cause

Both are C14. In seed 8731, replayed at 27db993, the standby indexer was cut off from storage and went on answering. It held two flushes for 7 s, until its own reads timed
out. Nothing was indexed meanwhile, and the only relay that could be heard stayed at transaction 289, by all signs at its bound on unindexed facts.

## Fix

That of C14: a shared flush has a time limit. Both seeds pass since, which says little by itself, because any change of timing makes a seed another run.

## Cost

See C14.

## Tests

`IndexSchedulerTest.aStandbyThatAnswersButHardlyWorksHoldsNoFlushUp`.
