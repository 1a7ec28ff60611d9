# W131: an embedded database that was restored from an import dated every write in the past

## Found by

A model that tested the operator's tools.

## How it showed

A backup of an importing database was restored with `Embedded.restore`. Writes got instants just after the last imported one, in 2019, and a read as of now was never settled. `varve import --finish` refuses an embedded directory.

## Cause

A restored database comes back importing if its backup was, and an embedded one has no way to go live.

## Fix

`Embedded.open` makes a restored database live if it is not. That also covers those that earlier releases restored. Instants that they have given stay.

## Tried and failed

By reading only: the restore could refuse such a backup, but the manual allows any.

## Cost

An import that gives its own instants can go on only in a cluster. Opening a restored embedded database asks the writer once more.

## Tests

`RestoredImportTest`.
