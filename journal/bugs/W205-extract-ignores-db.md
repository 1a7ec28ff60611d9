# `varve extract` ignored `--db` unless it had a moment

## Found by

A model that tested the clients and connectors.

## How it showed

After a restore, `--since last --db NEW` on the parent's directory added a lost transaction to the warehouse.

## Cause

The identity was checked only as part of reading a moment.

## Fix

An extract up to now must be meant for this database, as any other read with no end must.

## Cost

On a restored database the nightly command now needs `--db` or `VARVE_DB`, as docs/backup.md always said.

## Tests

`IncrementalTest.afterARestoreItGoesOnOnlyFromWhatWasKept`.
