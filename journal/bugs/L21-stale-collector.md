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

A pause after that look was not stopped, so storage now judges too, by the era in the caller's greeting:

- A log member refuses a trim from an earlier era. At a recovery it drops a trim that is still waiting for its transactions, which would have taken the new ones with those numbers.
- A keeper peeks at the log group before it deletes, and refuses a caller from an earlier era.
- A keeper tells no other keeper of a deletion from an earlier era, and takes that job again if it is offered. It asks a quorum for the era before it calls a job deleted. Otherwise one that was away would have spread a deletion of the lost history.

## Tried and failed

Forgetting all deleted jobs in a new era. If the recovered catalog listed jobs that were long collected, and the lost node was a keeper, nobody could call them gone, and their rebuild waited for that node
(`aCatalogWhoseJobsWereCollectedIsMadeWholeAgain`).

## Cost

One more call for each trim, each deletion on a keeper, and each survey that meets a deleted job. Not measured. The file `segments/deleted` gains an end that
earlier releases pass over. Indexers of 0.4.0 name no era, and are not stopped. A keeper that has not heard of the recovery and can reach no member that has may still delete its own copy.

## Tests

`GarbageTest.anIndexerThatMissedARecoveryDropsNothingByTheCatalogThatWasLost`. In audit's `RecoveryTest`: `anIndexerThatSleptThroughARecoveryTrimsNothing`, `…DeletesNothing`,
`aTrimOfWhatIsLostDoesNotTakeWhatGetsItsNumbers` and `aDeletionThatOnlyTheLostHistoryMadeDoesNotSpread`. `keepersDeleteThoughNoLogMemberVotes` guards against
the first form of this fix, in which the peek had to succeed.
