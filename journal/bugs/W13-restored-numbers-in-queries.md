# A lost transaction number read the new history inside a query

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

`[(t->tx ?t) ?tx]` with a lost number, or a lost entity id in rules given as text, named the transaction that now has that number.

## Cause

`Numbering` looked only for entity ids, and did not read rules.

## Fix

It reads rules. `NamedTransactions` follows calls and rules back from `t->tx`, and on from `tx->t`, to the caller's constants and arguments, and each
of those is checked. That does not depend on the plan or on the rows.

A number that a query computes from others that are safe, such as the fork's plus one, is not seen.

## Cost

A restored database parses a query again if it comes without the identity. Not measured.

## Tests

`RestoredNumbersTest.soDoesANumberThatAQueryTakesForATransaction`; the check `restored_numbers_in_queries`.
