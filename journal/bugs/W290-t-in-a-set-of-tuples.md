# W290: a t in a collection of tuples matched no transaction

Found by the model that fixed [W277](W277-name-still-equals-a-long.md), while it tried that fix.

## How it showed

After `[(tuple ?days ?tx) ?key]`, `[(= ?key [5 9])]` found the fact of transaction 9, but `[(contains? [[5 9]] ?key)]` found nothing. Nor did `get`. Release 0.5.0 finds nothing with `contains?` either.

## Cause

The step that reads a slot's number as a t left out the two functions that look into a collection.

## Fix

It takes each member or key of the collection. Beside an entity of unknown kind, they now fail as `=` does ([C296](C296-refusals-by-the-row.md)).
The first attempt missed the copy of the collection that is kept as it was written.

## Test

Five cases of `TransactionOrIdTest.eachHasItsAnswerOrNamesTheRemedy`, which failed before.

## Cost

It is on the path of a read. The collection is copied for each row whose tuple has a transaction.
