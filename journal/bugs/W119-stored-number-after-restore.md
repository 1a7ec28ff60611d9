# W119: a restored database refused a query whose transaction number was its own stored value

## Found by

A model that tested the last part of the fix of W13, which caused it.

## How it showed

Without `db`, `[(get-else $ ?d :doc/approvedT 0) ?t] [(t->tx ?t) ?tx]` was `lost-history` for a stored number past the fork, though the default was never used.
So was a rule that is used with an early constant and with a stored number, and an `or` of the two.

## Cause

`GivenNumbers` marked each variable that *may* hold the caller's value, and checked every result of the calls on it, in every row.

## Fix

The marks are gone. A result is checked only in a row whose arguments are all values that the caller gave, or computed, and that can come to those arguments
(`CallersValues`). So a default that is used, and the constant's branch of an `or`, are still checked.

Two cases still count as the caller's: a stored number that equals one which the caller gives the same variable, and any value in a variable whose own were not kept,
since a run keeps only 100,000 in all. Both err towards `lost-history`, and `db` avoids them.

## Tried and failed

Marking only the variables that *must* hold the caller's value was weighed and not built. A default of the fork's number, plus one, would silently name the new history.

## Cost

Up to about 6 MB that the query's limit does not count, and a look-up for each argument of a call. Only in a restored database, without `db`. Not measured.

## Tests

`RestoredNumbersTest.aStoredNumberMayShareItsVariableWithTheCallers`, four more forms in `soDoesOneThatItComputesFromTheCallers`, and `CallersValuesTest`; the check `stored_number_after_restore`.
