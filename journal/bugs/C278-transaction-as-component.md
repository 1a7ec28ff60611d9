# C278: a claim that had a transaction as its component could not be deleted

## Found by

A model that tested functions and rights on a cluster saw it once. The tests below repeated it.

## How it showed

An adjuster added `"db/tx"` to her claim's notes. An admin's `db/retractEntity` of the claim was then `invalid`.

## Cause

A limited writer may make components of new entities, and her own transaction counted as one. The retraction then reached the transaction, and refused it as if it had been named.

## Fix

A limited writer cannot make a transaction a component. Where one is a component, the retraction of its owner takes only the ref.

## Cost

None.

## Tests

`PolicyTest.norMakesHerTransactionAComponent` and `aTransactionThatIsAComponentOutlastsItsOwner`.
