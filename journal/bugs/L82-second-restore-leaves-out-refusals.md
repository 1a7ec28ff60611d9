# L82: a restore that was run again left out newer refusals

## Found by

A model that read the fixes of storage. The fixer reproduced it in the simulator.

## How it showed

The first try made the catalog, and did not finish. The old cluster then refused more keys, and was backed up. The second try succeeded without them, so a refused write could be saved later.

## Cause

Beside an existing catalog it compared only the last transaction.

## Fix

It compares the refused keys too, and refuses if any is missing, unless `--as-of` names the end. It cannot add them, since a writer may have taken the list over.

To compare the tables' names failed the test: each run of a backup writes the newest keys into a new table.

## Cost

Such a second try reads the tables that the cluster does not list.

## Tests

`BackupTest.aRestoreThatIsRunAgainLeavesOutNoRefusal`.
