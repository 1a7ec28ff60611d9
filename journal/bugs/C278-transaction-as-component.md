# C278: a claim that had a transaction as its component could not be deleted

## Found by

A model that tested functions and rights on a cluster saw it once. The tests below repeated it.

## How it showed

An adjuster added `"db/tx"` to her claim's notes. An admin's `db/retractEntity` of the claim was then `invalid`.

## Cause

A limited writer may make components of new entities, and her own transaction counted as one. The retraction then reached the transaction, which cannot be retracted.

## Fix

A limited writer cannot make a transaction a component. Where one is a component, the refusal names it, and the owner can be deleted once that ref is retracted.

A first attempt also let the owner's retraction pass over the transaction. `ProvenanceTest` requires that refusal, so this was undone.

## Cost

None.

## Tests

`PolicyTest.norMakesHerTransactionAComponent`. `theOwnerOfATransactionCanBeDeletedOnceThatRefIsGone` shows the way out for stored data.
