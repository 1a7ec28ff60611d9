# W101: an import's mark passed over other transactions that had the same keys

## Found by

A model that read `PassedKeys`.

## How it showed

In a test, a Java import went on from a mark in another database, where an import of the same name had saved other transactions. It reported its own as saved,
and one of them was not. Without the mark that is `key-reused`. A restore leads there too, if a changed input is imported after it and the old input then goes on from its old mark.

## Cause

`PassedKeys` asked the writer only whether the keys were saved. The mark's digest was compared with the input, and not with the log.

## Fix

A new call, `tx.savedDigests`, gives the digest that the log keeps for each key's request, and `PassedKeys` compares every transaction that the mark stands for.
The last one no longer vouches for those before it, since any one may differ. The writer answers for as many keys as it reads in 2 s, so large or scattered transactions make no call late.
The command compares a file in its rehearsal, and not again.

The database's identity in the mark would have spared the reading. But applications store that record, and it would refuse every earlier mark, and one that a restored database holds whole.

## Cost

Going on from a mark looks up every key and reads that part of the log through the writer. It still sends no transaction. A transactor of an earlier release lacks the call.

## Tests

`ImportTest.aMarkIsRefusedWhereItsKeysHoldOtherTransactions` and `aMarkFromElsewhereHoldsWhereTheSameTransactionsAreSaved`.
