# W252: a divided query counted a row twice

Found by a model that tried the fixes of queries.

## How it showed

One branch of an `or` matched the argument `"open"` with a keyword, and the other did not use it. A sum with that argument in `:with` gave 220 for 120. Release 0.5.0 refused the query.

## Cause

The fix of [C246](C246-sound-queries-refused.md) types each case alone. The argument was a keyword in one case and a text in the other, so one row had two forms.

## Fix

If an input reaches a column, a function or a comparison with another input, it must meet the same types in every case that uses it (`Fork.readsInputsAlike`).
Otherwise the query is not divided, and is refused as before. That refusal is a further case of C246.

## What was tried or rejected

The first version also asked the cases that have no use for the input. It refused four sound queries of `theCasesOfAQueryMakeOneAnswer`.
Carrying the types of every input into all cases could answer these queries. That was not tried.

## Test

`TypeCheckerTest.aQueryIsNotDividedIfItsCasesWouldReadAnInputDifferently`. All seven cases failed without the fix.

## Cost

Each division draws one more graph of types for the query, and one for each case. A query that is not divided runs as before.
