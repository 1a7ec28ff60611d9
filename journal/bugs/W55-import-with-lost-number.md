# An import's `db/unchangedSince` passed with a lost number

## Found by

A model that tested the clients.

## How it showed

After a restore, an imported guard with a number of the lost history passed, and the write replaced a newer value.

## Cause

Numbers were checked in `Peer.transact`, which imports go round.

## Fix

Each imported transaction is checked as a write is. The command takes `--db`, and Java takes a `Bookmark`. A number that a transaction function puts
into a guard is the function's own, and is not checked.

## Cost

The command reads the catalog once.

## Tests

`RestoredNumbersTest.inJavaABookmarkCarriesTheIdentity`, `FileImportTest`; the check `import_with_lost_number`.
