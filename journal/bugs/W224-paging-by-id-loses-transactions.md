# W224: paging from the last id plus one lost transactions (partly open)

Found by a model that tried the fixes of queries.

## How it showed

`[(>= ?e ?from)]` dropped every transaction that had the attribute. Release 0.5.0 gave them.

## Cause

The fix of W192 took a bound for an id only if some record had exactly that id.

## Fix

The next id counts too. Any other bound that is as large as a record's id, and past the basis, is `invalid` with the remedy.

Still open: a bound below 2^20, such as the id of an attribute, is read as a t.

## Test

Three cases of `MeantAnswersTest`.

## Cost

A far t as an upper bound needs `tx->t` if only the user's attributes found the transaction.
