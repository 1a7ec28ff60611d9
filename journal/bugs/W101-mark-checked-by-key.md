# W101: an import's mark passes over other transactions that have the same keys
Status: open

## Found by

A model that read `PassedKeys`.

## How it showed

In a test, a Java import went on from a mark in another database, where an import of the same name had saved other transactions. It reported its own as saved,
and one of them was not. Without the mark that is `key-reused`. A restore leads there too, if a changed input is imported after it and the old input then goes on from its old mark.

## Cause

`PassedKeys` asks the writer only whether the keys are saved. The mark's digest is compared with the input, and not with the log.

## Fix

None was built. The writer has to give the digests of saved keys too, which needs a new call beside `SavedKeys.FIND` and a read of the log for each key.
Or a mark could carry the database's identity, which changes a record that applications store.

## Cost

None.

## Tests

`ImportTest.aMarkIsRefusedWhereItsKeysHoldOtherTransactions` is expected to fail.
