# C312: a transaction between two stored numbers was refused

Found by a model that tried the fixes of queries.

## How it showed

`[(< ?from ?tx ?to)]` was `invalid` for a transaction that a ref had found, though its two halves were answered.

## Cause

The fix in [C296](C296-refusals-by-the-row.md) took only comparisons of two sides.

## Fix

It takes any number. A stored number may also have a default. One above 0 or a name could be meant as an id, and is refused before any row is read.

## Test

One case of `TransactionOrIdTest.eachHasItsAnswerOrNamesTheRemedy`, which failed before. So did `aStoredNumberMayHaveADefault` and the case with a default of -1.

## Cost

It is on the path of a read, but only where a query is typed and its inputs are converted. A constant default above 0 was refused only once a row had a transaction, and now always is.
