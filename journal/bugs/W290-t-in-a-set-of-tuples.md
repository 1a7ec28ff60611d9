# W290: a t in a collection of tuples matched no transaction

Found by the model that fixed [W277](W277-name-still-equals-a-long.md), while it tried that fix.

## How it showed

After `[(tuple ?days ?tx) ?key]`, `[(= ?key [5 9])]` found the fact of transaction 9, but `[(contains? [[5 9]] ?key)]` found nothing. Nor did `get`. Release 0.5.0 finds nothing with `contains?` either.

## Cause

The step that reads a slot's number as a t left out the two functions that look into a collection.

## Fix

The collection is left as it is. If a member, as it was written, has the t of the key's transaction in that slot, the search is tried with that spelling in the key. So a match can only be added.
The same goes for a given t and members that have a transaction. If only the row shows that the entity is a transaction, such a match is refused, as it is for `=`.

## What was tried

Commit 723f7509 read the slot of the key and of each member as a t, if any of them had a transaction there. A model that tested it found that one member with a transaction changed how the others matched.
A member with a lookup ref lost its row or was refused, and transaction 145 matched entity 145. It was undone.

## Test

Nine cases of `TransactionOrIdTest.eachHasItsAnswerOrNamesTheRemedy` failed before the fix. Others hold the rows that the first attempt changed.

## Cost

It is on the path of a read. A row whose key has a transaction takes one more pass over the collection for each such slot.
