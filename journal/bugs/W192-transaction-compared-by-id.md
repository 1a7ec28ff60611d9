# W192: a transaction was compared by its id

Found by a model that reproduced what the manual admitted.

## How it showed

`[?tx :audit/note] [(> ?tx 40)]` kept every row. So did a transaction that a ref or `entid` had found.

## Cause

Only the query's text told whether a variable was a transaction. [W155](W155-values-that-lose-their-kind.md) held that this had no fix.

## Fix

To order an entity of unknown kind against a given or computed number is `invalid`, from the query's text, and the message names the remedies. Arithmetic on one fails for a row that has a transaction,
if its id and its t give different results, just as it does for a known transaction.

## What was tried or rejected

The first fix let the row tell a transaction, and guessed from the number whether that was a t or an id. It caused [W224](W224-paging-by-id-loses-transactions.md). It also left arithmetic on the id, so `(quot ?tx 10)` was still wrong.

## Test

`TransactionOrIdTest`, by five plans.

## Cost

That of W224. An upper bound on an indexed ref no longer narrows its scan. A test for equality with a number is `invalid` if a row has the transaction of that number.
