# S50: deleting a record showed its history to its former owner's readers

## Found by

A model that [tried rights again](../rights-tried-again.md) on a cluster.

## How it showed

A southern record was, or had been, a component of a northern claim. Once it was deleted, the north read its whole history.

## Cause

An entity with no value for a condition followed its owner, and a deletion retracts that value.

## Fix

It follows its owner only if its last value met the condition. Hiding it from everybody was rejected: where every entity has a tenant, a deleted note would vanish from its claim's past.

## Cost

One look at that attribute's history, for an entity that has no value and is not a plain member of its family.

## Tests

`PolicyTest.aDeletionShowsNothingThatWasHidden` and `RandomPolicyTest`.
