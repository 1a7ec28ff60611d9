# A lost transaction number read the new history inside a query

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

`[(t->tx ?t) ?tx]` with a lost number, or a lost entity id in rules given as text, named the transaction that now has that number.

## Cause

`Numbering` looked only for entity ids, and did not read rules.

## Fix

It reads rules. `GivenNumbers` follows calls and rules back from `t->tx`, and on from `tx->t`, to the caller's constants and arguments, and each
of those is checked. That does not depend on the plan or on the rows.

A number that a query computes from the caller's, such as the fork's plus one, is checked as it runs. A `Watch` sees the result of each call that takes only the caller's
values in its row (W119). A refusal counts as the call's failure, so only for a row that the other clauses accept, by any plan. The same goes for computed ids.

What is computed from a stored value too, such as the transaction before a fact's, is taken as this history's. No check can do better: `(- ?t 5)` may be a distance or
a lost number in disguise, and the two are the same query. Refusing both would refuse every such query without `db`, for good. That is W127.

## Tried and failed

Working the numbers out before the run was weighed and not built. It would run functions outside the query's limits, and ignore the filters that keep a number safe.

## Cost

A restored database parses a query again if it comes without the identity. Not measured.

## Tests

`RestoredNumbersTest.soDoesANumberThatAQueryTakesForATransaction` and `soDoesOneThatItComputesFromTheCallers`; the check `restored_numbers_in_queries`.
