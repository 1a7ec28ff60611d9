# `import --any-order` saved a payment again once it had been given a key

## Found by

A model that tested the clients.

## How it showed

A run stopped at a bad transaction. The user gave every transaction a key, and ran it again.

## Cause

Only an ordered import looked for `NAME/N` in the place of a keyed transaction.

## Fix

An import in any order does so at its first keyed transaction. That is enough, since the saved ones without keys come first and have no gap.

## Cost

One more call for each import.

## Tests

`ImportOrderTest.inAnyOrderOneThatWasSavedWithoutItsKeyIsNotSavedAgain`.
