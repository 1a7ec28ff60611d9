# W96: a check leaves out the stamps of a transaction that is a component
Status: open

## Found by

A model that tested proofs.

## How it showed

A transaction made its own entity a component of another. `varve history --components` lists its `db/txInstant`, `db/txAuthor` and `db/txKey`.
`varve check` and check_export.py both leave those rows out, and call the history complete. The export holds them, and `varve check` still gives
each row's instant and author.

## Cause

Every frame of an export has its transaction's stamps, so both checkers pass over them unless the transaction is the exported entity. The export
does not say which attributes hold components.

## Fix

None was built. A checker cannot tell such a component from a plain ref to the transaction, so the signed statement has to name the transactions
whose stamps are rows. That is a new version of the format.

## Cost

None.

## Tests

`ExportTest.aTransactionThatIsAComponentIsProvedWithItsStamps` is expected to fail.
