# W224: paging by id lost transactions

Found by a model that tried the fixes of queries.

## How it showed

`[(>= ?e ?from)]` dropped every transaction that had the attribute. Release 0.5.0 gave them. So did a bound that was an ident, or the branch of an `or` that found transactions beside one that found claims.

## Cause

The first fix of [W192](W192-transaction-compared-by-id.md) guessed from the bound whether it was an id or a t.

## Fix

Nothing guesses. `EntityKinds` finds from the query's text whether an entity is a transaction, an attribute or of unknown kind. To order one of unknown kind against a computed number, or a given one above 0, is `invalid` before any row is read.
The message names both remedies, `entid` and `tx->t`. Where only a row can show a transaction, as beside a stored number or a variable attribute, in a tuple or after arithmetic, the call fails if the two readings differ (`TxArithmetic.eitherWay`).

## What was tried or rejected

| Rule | Fault |
| --- | --- |
| A bound is an id if a record has it | The last id plus one lost transactions |
| Or if it is the next id | A bound below 2^20, such as an attribute's id, still did |
| Refuse a stored number from the text too | Five sound queries of `QueryCallTest` failed, which had not been run |
| A bound is always a t | Paging by id loses them all |
| Fail only in a row that has a transaction | Paging through claims would keep working. But a program that pages through anything else would pass its tests, and fail once a transaction had the attribute |

## Test

`TransactionOrIdTest`. Of its first 58 cases, 25 failed for these reasons before the fix. It replaces the 17 cases of W192 in `MeantAnswersTest`, which expected the guesses.

## Cost

A query that pages by id needs `[(entid $ ?last) ?from]`, even over claims alone. `contains?` of a given list and an entity may go through the list twice.
