# W135: `max` turned a decimal that was given as text into a long

## Found by

A model that tested the fix of W128, which caused it.

## How it showed

With a computed long `?fee`, a computed decimal `?net` and `?f` given as `"500.00"`, `[(max ?fee ?net ?f) ?x] [(/ ?x 8) ?y]` gave 62. With `?net` first it gave 62.50.

## Cause

The text took the first type that it fitted, and a whole amount fits a long.

## Fix

A long is the last choice, and a text with a point never becomes one.

## Cost

None.

## Tests

Two rows of `ComputedValuesTest.aGivenTextIsWhatItWasComparedAs`, which failed without the fix.
