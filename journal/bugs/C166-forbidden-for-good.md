# C166: `varve transact --key` could not send a forbidden transaction anew

## Cause

The command had its own list of the errors that are final, and it was not changed when `forbidden` became one. So the mended transaction went as attempt 0 each time.

## Fix

`transact` and `import` ask `TxRules.isVerdict`, as the transactor does.

## Cost

A forbidden transaction with a given key takes up to three calls, like other refused ones.

## Tests

`CommandsTest.aForbiddenTransactionCanBeMendedUnderItsKey`.
