# A lost transaction read the new history as a map's key, a range's end or a default

## Found by

A model that tested the fixes of the read path.

## How it showed

With no `db`, a lost transaction's entity as the key of a map or as an end of an index range, and its number as the default of `get-else` on the way
to `t->tx`, named the transaction that now has that number.

## Cause

`Numbering` looked only at a map's values, `indexRange` did not ask it, and `NamedTransactions` followed nothing through a function that reads facts.

## Fix

Keys and both ends are checked, and the default is followed to the result. A range leaves out its end, so one that ends at the first lost transaction
is answered.

## Cost

None for a database that was never restored. Not measured.

## Tests

`RestoredNumbersTest.soDoesATransactionsEntity`, `soDoesANumberThatAQueryTakesForATransaction` and `aRangeNeedsItIfAnEndIsSuchATransaction`.
