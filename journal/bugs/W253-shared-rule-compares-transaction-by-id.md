# W253: a shared rule compared a transaction's id with a t

Found by a model that tried the fixes of queries.

## How it showed

A query used one rule as `(after ?tx ?t)` and as `(after ?c ?first)`. The first use kept every row. Release 0.5.0 gave the right answer.
`[(get-else $ ?e :ref 4) ?b] [(> ?tx ?b)]` kept every row too, as did an `or` that gave `?b` a ref or a number.

## Cause

The fix of [W224](W224-paging-by-id-loses-transactions.md) took a variable for an entity if any caller or branch made it one. With an entity on both sides, nothing looked for a t.

## Fix

A side may be a plain number unless every caller and branch makes it an entity (`EntityKinds.isAlwaysEntity`). The comparison then fails for a row that has a transaction, if its id and its t give different results.
The message names `tx->t` and `entid`. That refused by the data, so [later](C296-refusals-by-the-row.md) each use got its own copy of the rule, which answers the first query. The others are refused from their text.

## Test

Eight cases of `TransactionOrIdTest.eachHasItsAnswerOrNamesTheRemedy`. The six that expect a refusal were answered without the fix.

## Cost

Such a comparison runs twice for a row that has a transaction.
