# W127: a lost transaction number that a query computes from a stored one means the new one

## Found by

A model that fixed W13. The manual listed it as a limit, and another model reproduced it.

## How it showed

A database forked after transaction 3. Without `db`, a query added its argument 3 to the number of the transaction that made an attribute, which is 1, and gave the sum to `t->tx`.
It answered with the author of the new transaction 4. The number 4 itself, or `(inc 3)`, is `lost-history`.

## Cause

Only what a query computes from its caller's values alone is checked (W13, W119). A result that a stored value goes into counts as this history's.

## Fix

A query that names no database runs only on a value that ends at the earliest fork or before. Whatever number it computes, it finds no later transaction there. [Naming a forked database](../forks.md) has the design, its cost, and the case that no fix can cover.

## Before that

None is exact. One caller noted in the parent that its transaction came three after that attribute's. Another asks what came three after it here.
Both send the same bytes to the same database, so any answer is wrong for the first, and any refusal stops the second. With `db` each gets its right answer already.

Nor does a stored number say whose it is. One that a client copied from the parent into a `long` is only a number.

## Tried and failed

All were weighed by reading, and none was built.

- Refusing every computed number past the fork. That refuses "the transaction before this fact's" for good, in every program that sends no `db`. The first fix of W13 refused far fewer, and that was W119.
- Refusing only where one of the caller's values goes in too. `(- ?t 5)` is then refused, and `(inc ?t)` still passes the fork unchecked.
- Refusing only a result that passes the fork from a stored number before it. "The transaction after each change" is then refused for good if the fork's own transaction made one,
  and a lost number that is given as a distance back from the newest still passes.

The opposite case stays too, and is as the manual says: a stored number that equals one of the caller's in the same variable is refused (W119).
To tell those apart, each row would have to carry where each of its numbers came from, through every join, rule and file of rows.

## Cost

After a fork, callers must name the database.

## Tests

`RestoredNumbersTest.aQueryNeedsItForADistanceThatEndsPastTheFork`.
