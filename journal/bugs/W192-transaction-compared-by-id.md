# W192: a transaction was compared by its id

Found by a model that reproduced what the manual admitted.

## How it showed

`[?tx :audit/note] [(> ?tx 40)]` kept every row. So did a transaction that a ref or `entid` had found.

## Cause

Only the query's text told whether a variable was a transaction. [W155](W155-values-that-lose-their-kind.md) held that this had no fix.

## Fix

Where an entity of unknown kind is compared with a number, the row tells: a transaction's id is in a range of its own (`TxArithmetic.ofUnknownKind`). The number is then a t, unless it is the id that some record has had, as in paging by id. A number that is both is `invalid`, with the remedy. No range of an index is cut by such a bound.

## What was tried or rejected

Refusing every such comparison from the text alone would refuse paging by id, which is sound.

## Test

`MeantAnswersTest`, by eight plans.

## Cost

`(< ?e 1000)` now holds for the transactions before the thousandth. An upper bound on an indexed ref no longer narrows its scan. A test for equality with a number that is some entity's id too is `invalid` if a row has the transaction of that number.
