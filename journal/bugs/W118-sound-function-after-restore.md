# W118: a restored database refused a sound function as lost-history

## Found by

A model that tested an attempt to close W84, which caused it.

## How it showed

A function looked a claim up by its number, and guarded it with the transaction of its approval. Most claims' numbers were refused as lost transactions.

## Cause

The attempt ran the call again with another number, and took a guard that moved for proof that the argument was a transaction's.

## Fix

The attempt was taken out. W84 describes it.

## Cost

W84 stays open.

## Tests

`RestoredIdentsTest.aFunctionMayPickItsGuardByANumericKey`. The check `sound_function_after_restore`.
