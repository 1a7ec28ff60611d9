# C4: with the indexers away, a committed transaction ended every peer

## Found by

A model that tested under stress.

## How it showed

With 153 MiB unindexed, the retraction of an entity with a million refs committed, and both peers ran out of memory at each start.

## Cause

The writer tested its limit before a frame, and this one took 150 MiB more. The arrays in which its links were gathered took 117 MB, for good.

## Fix

The writer weighs a frame once it is made. One that would pass the limit is `overloaded`, unless at most a quarter of the limit is in use, so the largest transaction can still be saved. The arrays are let go after a large frame.

## Cost

A large transaction may have to wait for the indexer. Not measured.

## Tests

`BackPressureTest.aTransactionThatWouldTakeTheBacklogFarPastItsLimitWaitsForTheIndexer`. The check `backlog_of_refs`.
