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

One more call at the start of a new import.

## Tests

`ImportPassesTest.aTransactionThatWasSavedUnderTheBareNameIsNotSavedAgain`.

## Moved, or given a key

A model that tested the clients found it saved twice if a new transaction had been put in front of it, or it had been given a key. Only a first transaction without a key was compared.
`BareName` now compares every unsaved transaction with what `K` holds, unless an earlier one of the input has `K` as its own key. While `K` is saved, that costs one more hash of each.

`RunKeysTest.aLonePaymentIsNotImportedAgainOnceItHasMovedOrHasAKey` failed before this.

## What remains

A transaction whose data was edited meanwhile is not recognised, and no fix can do so. `K` then holds data that the import lacks, just as when a schema and its data share a name. The same calls must be refused in one case and saved in the other.

One that is still in flight is not recognised either. `RunKeysTest.aLonePaymentThatIsHeldUpDuringItsImportSavesNothing` is expected to fail.
An attempt had the import load an invalid transaction under `K` first, so that the key is refused. That shut out a held copy of attempt 0. One of attempt 1 was still saved twice, since a load cannot name an attempt.
It was undone, as it is no whole fix, makes every import store a refusal, and there was no time to test all imports with it. Left to try: a load that refuses a key at the attempt that `RunKeys.shutOut` uses.
