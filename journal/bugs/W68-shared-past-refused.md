# A restored database refused reads of the past that it shares with its parent

## Found by

A model that tested the fixes of the read path.

## How it showed

With the parent's `db` and a basis up to the fork, a speculation was `lost-history`. So was a query that compared an amount with 100 and put it in a
tuple with a transaction's number. The fixes of W56 and W13 had caused both.

## Cause

A speculation went through the check that keeps writes out of another database. `NamedTransactions` linked all the arguments of a call to one
another, so a constant that met any of them counted as a transaction.

## Fix

A speculation is checked as a read. An argument of `tuple`, `str`, `+`, `*`, `/`, `quot`, `rem` or `mod` leads to the result alone, and a constant
that `ground` spreads goes to its own variable.

The search still errs towards refusing. An amount that is subtracted from a transaction's number, or that is in a tuple which is compared with one
that holds such a number, is taken for a transaction. With the restored database's own `db` nothing is refused.

## Cost

Not measured.

## Tests

`RestoredNumbersTest.theParentsIdentityAllowsASpeculationOnTheSharedPast` and `aNumberThatOnlyStandsBesideATransactionsIsNone`.
