# W165: the manual did not say which owner a shared component follows

## Found by

A model that [tried rights again](../rights-tried-again.md) on a cluster.

## How it showed

An admin gave one note to two claims. The second claim's adjusters saw it if it had been made alone, and not if it had been made inside the first. Parts over 200 deep also read as absent.

## Cause

The code and its model both prefer the record in which a component was made. The manual said only that it follows its owner.

## Fix

**The behaviour is unchanged, and the manual now states it,** with the limits of depth. Counting every owner would cost a lookup for each hidden note that a query passes, and would show what is hidden today.
Refusing a read that meets too deep a part would let one writer fail everybody's queries.

## Cost

A claim that borrows a component from a record that its reader cannot see is shown without it.

## Tests

`PolicyTest.aSharedComponentFollowsTheRecordInWhichItWasMadeWhileThatHoldsIt`.
