# C323: a recursive rule for transactions and dates was refused

A model that tried the fixes of queries saw it, and left no query. The fixer ran about 700 such queries beside 0.5.0, which answers this one.

## How it showed

One body of a rule began with `[(number? ?b)]`, did arithmetic on `?b` and used the rule again. A use of that rule for dates was `invalid`: "cannot compare a date with a number".

## Cause

The last pass passes over a body whose test of a type cannot hold. But that body still gave its number to the recursive use, and then the test could hold.
Nor was a body ever ruled out by an input, such as a date's text.

## Fix

Such a body gives a recursive rule nothing. An input rules it out if no conversion can give it the type that is tested.

## What stays refused

The other new refusals among those queries were of three kinds, all meant:

- The recursion follows refs to entities of unknown kind, and compares those with a number ([W224](W224-paging-by-id-loses-transactions.md), [C296](C296-refusals-by-the-row.md)). That needs no date.
- It does arithmetic on the date with no such test.
- It compares a transaction with the date, or a date with the number.

## Test

`TransactionOrIdTest.aRecursiveRuleMayServeATransactionAndADate`. Both cases failed before the fix.

## Cost

It is on the path of a read: one more comparison of shapes for each test of a type in a query.
