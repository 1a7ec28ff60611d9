# C312: a transaction between two stored numbers was refused

Found by a model that tried the fixes of queries.

## How it showed

`[(< ?from ?tx ?to)]` was `invalid` for a transaction that a ref had found, though its two halves were answered.

## Cause

The fix in [C296](C296-refusals-by-the-row.md) took only comparisons of two sides.

## Fix

It takes any number. A stored number with a default is still refused by the row, and `aStoredNumberMayHaveADefault` is expected to fail.

## Test

One case of `TransactionOrIdTest.eachHasItsAnswerOrNamesTheRemedy`, which failed before.
