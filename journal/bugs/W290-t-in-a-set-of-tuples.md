# W290: a t in a collection of tuples matched no transaction (open)

Found by the model that fixed [W277](W277-name-still-equals-a-long.md), while it tried that fix.

## How it showed

After `[(tuple ?days ?tx) ?key]`, `[(= ?key [5 9])]` found the fact of transaction 9, but `[(contains? [[5 9]] ?key)]` found nothing. Nor did `get`. Release 0.5.0 finds nothing with `contains?` either.

## Cause

The step that reads a slot's number as a t left out the two functions that look into a collection.

## Fix

None. One was tried and undone.

## What was tried

Commit 723f7509 read the slot of the key and of each member as a t, if any of them had a transaction there. A model that tested it found that one member with a transaction changed how the others matched.
A member with a lookup ref lost its row or was refused, and transaction 145 matched entity 145. A fix has to decide for each pair, and to know whether a number was given or is an entity's id.

## Test

`TransactionOrIdTest.aTInACollectionOfTuplesIsATransaction` is expected to fail. One case of `eachHasItsAnswerOrNamesTheRemedy` holds the row that the attempt lost.
