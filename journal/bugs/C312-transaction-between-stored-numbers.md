# C312: a transaction between two stored numbers was refused

Found by a model that tried the fixes of queries.

## How it showed

`[(< ?from ?tx ?to)]` was `invalid` for a transaction that a ref had found, though its two halves were answered.

## Cause

The fix in [C296](C296-refusals-by-the-row.md) took only comparisons of two sides.

## Fix

It takes any number of sides. A stored number with a default is still refused by the row.

## What was tried

Commit a08b17e0 allowed a default, but refused one above 0 or a name before any row was read, since its id would be taken for a t.
A model that tested it found that this refused a sound query with the default `:none`. It was undone.

## Test

One case of `TransactionOrIdTest.eachHasItsAnswerOrNamesTheRemedy` failed before the fix, and another has the default `:none`. `aStoredNumberMayHaveADefault` is expected to fail.

## How it ended

All of the above describes 0.6.0 and its tests. [An entity is now a type of its own](../entity-type.md). An entity never meets a stored number, with or without a default. The message names `tx->t` or `entid`.

`TypeRulesTest` has the cases, with and without the remedy.
