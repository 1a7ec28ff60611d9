# W23: a diff took a stranger's value for its own past

## Found by

A model that read the code for root causes.

## How it showed

A diff between two speculations was empty, and one from another database's value read this database's past. Their entities were equal.

## Cause

Only the other value's t was used.

## Fix

A diff checks the other value's bookmark, and that its unsaved transactions are this value's first. Entities are equal only if their database, t, unsaved
transactions and `since` are.

## Cost

Not measured. No format or protocol changed.

## Tests

`LineageTest.aDiffStartsOnlyInTheValuesOwnPast` and `entitiesAreEqualOnlyInTheSameValue`.
