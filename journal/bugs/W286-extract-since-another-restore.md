# A number from another restore was taken for the parent's

## Found by

A model that read the fix of [W268](W268-extract-lost-across-a-fork.md). The fixer reproduced it.

## How it showed

A warehouse was loaded from one restore of a database. A second restore, from a later backup, accepted that number as a bare `--since`. The warehouse would have kept a claim that the database never had, and lacked one that it has.

## Cause

A number before the fork was taken for the parent's. A database knows nothing of its parent's other restores.

## Fix

After a restore or a recovery, every number but 0 needs its `@DB`, unless the folder's newest manifest vouches for it.

## Cost

A bare number that really is the parent's is refused too, with the way to give it. A database that never forked still takes a bare number for its own, as every call does. It is on the path of no read or commit.

## Tests

`IncrementalTest.aNumberFromAnotherRestoreIsNotTakenForTheParents` failed before the fix. `aWarehousesNumberIsNotTakenForARestoredDatabases` had required such a number to pass, and now requires its refusal.
