# W96: a check left out the stamps of a transaction that is a component

## Found by

A model that tested proofs.

## How it showed

A transaction made its own entity a component of another. `varve history --components` lists its `db/txInstant`, `db/txAuthor` and `db/txKey`.
`varve check` and check_export.py both left those rows out, and called the history complete.

## Cause

Every frame of an export has its transaction's stamps, so both checkers passed over them unless the transaction was the exported entity. The export
does not say which attributes hold components.

## Fix

Every write has a key, and in every release an excerpt has had the key only where the stamps are rows. Both checkers now go by that. Where such a
transaction is shown whole, the signer adds an excerpt of just its stamps, so the transaction is still proved by hashes. The format's version stays.

An export in which an earlier release showed such a transaction whole has no such sign. It checks as before, without those rows, and so does any export under an earlier checker.

## Cost

An export with such a transaction has one more excerpt for each, so its bytes differ from those that an earlier release gave for the same basis.

## Tests

`ExportTest.aTransactionThatIsAComponentIsProvedWithItsStamps`, which runs both checkers.
