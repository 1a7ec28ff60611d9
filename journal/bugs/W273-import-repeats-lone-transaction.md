# An import saved again what `transact` had saved alone

## Found by

A model that tested the clients, by reading. The fixer reproduced it.

## How it showed

`transact --key K` and then `import --key K` of one transaction saved it twice, from a file or a pipe, in order or not.

## Cause

`transact` saves a lone transaction as `K`, and the import looked only for `K/1`.

## Fix

If `K/1` is not saved, the import looks at `K`, and is a `conflict` if that is the same request. The first attempt missed `--any-order`, as the rerun of the commands showed.

## Not chosen

Refusing whatever `K` holds would stop a schema and its data from sharing a name.

## Cost

One more call at the start of a new import. A transaction that was edited meanwhile, or is still in flight, is not recognised.

## Tests

`ImportPassesTest.aTransactionThatWasSavedUnderTheBareNameIsNotSavedAgain`.
