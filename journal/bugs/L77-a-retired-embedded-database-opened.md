# L77: an embedded database opened in a retired directory

## Found by

A model that tried the fix of [L65](L65-the-old-cluster-started-again.md).

## How it showed

After a backup and a restore, the application started again on its old directory, and acknowledged a write that the new database lacks.

## Cause

Only a cluster's nodes and `varve up` looked for the file `retired`.

## Fix

`Embedded.open` refuses such a directory too.

## Cost

None.

## Tests

`retired_embedded_database_still_acknowledges.py`.
