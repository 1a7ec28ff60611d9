# W139: a t that was compared with a fact's transaction kept every row, or none

## Found by

A model that had not written the code.

## How it showed

`[?c :claim/status _ ?tx] [(> ?tx 5)]` kept the facts of transactions 4 and 5 too.

## Cause

`?tx` is the transaction's entity, whose id is greater than any t. Both are longs, so they were compared as they stood.

## Fix

A number that is compared with a transaction is read as a t. The two ranges have nothing in common, so a transaction's id keeps its meaning. See [query types](../query-types.md).

## Cost

Arithmetic on `?tx` gives a plain long, so `[(dec ?tx) ?p] [(> ?p 6)]` still compares an id with 6. The manual says to call `tx->t` first.

## Tests

`TypeCheckerTest.aNumberThatIsComparedWithATransactionIsItsNumber`.
