# L21: an indexer that missed a `recover` dropped what the recovered log needed

## Found by

A model that read the indexer.

## How it showed

In a simulation, the catalog was put back under an indexer that could not renew its lease. It went on collecting, and broke the test's rules for storage.

## Cause

The collector went by its term's catalog, which is the committed one only while no recovery has put an earlier one back.

## Fix

Just before it trims or deletes stretches, it peeks at the catalog in storage, and drops only what that one has let go too. It takes no quorum, since
trimming must work while the log's disks are full. Runs need no such care, since they can be made again from the log.

## Cost

One more call for each trim. Not measured. An indexer that is paused between that look and the deletion, for a whole recovery, is not stopped.

## Tests

`GarbageTest.anIndexerThatMissedARecoveryDropsNothingByTheCatalogThatWasLost`.
