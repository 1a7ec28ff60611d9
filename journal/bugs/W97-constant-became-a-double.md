# W97: a rule's whole number became a double once it was compared with one

## Found by

A model that tested the fixes of queries.

## How it showed

A fee of 0.10 times a rule's 3 was 0.30000000000000004, and that 3 was unequal to a long (the check constant_compared_with_double).

## Cause

The fix of W80 gave a number that is passed on the type that it is compared with, for all of its uses.

## Fix

That is undone. A comparison instead takes a number as given if its variable can only hold what the caller wrote (`TypeGraph.isWritten`), so the
number keeps its type and still equals a decimal.

A variable that may also hold a stored or computed value is compared as a stored one. A number inside a collection still takes the compared type, as
in the last release.

## Cost

A walk of the graph for each variable of a comparison. Not measured.

## Tests

`GivenValuesTest.aGivenValueTakesTheTypeThatItMeetsInEachRow`.
