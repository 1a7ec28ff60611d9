# W121: a restore that was run again ignored another `--parent-last-t`

## Found by

A model that read the operator's tools.

## How it showed

A restore was cut short after its last write to storage, and run again with a corrected, higher T. It reported success and kept the first T, so a lost number between the two read the new history without `db`.

## Cause

A run that finds the catalog compared only the parent and the fork with its own.

## Fix

It compares the stored `ParentEnd` too, and refuses another one, naming that of the first run. A run that finds no catalog replaces it, as before.

## Tried and failed

By reading only: the second run could write its own. But across machines the peers serve as soon as the catalog exists, and keep the first bound that they have read.

## Cost

To correct T after that point, restore into a new cluster.

## Tests

`BackupTest.aRestoreThatIsRunAgainRefusesAnotherLastNumberOfTheParent`.
