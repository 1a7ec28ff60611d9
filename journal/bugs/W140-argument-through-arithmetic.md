# W140: arithmetic on an argument found a decimal with 50.0, and not with 50

## Found by

A model that had not written the code.

## How it showed

`[(* ?x 2) ?v] [?c :claim/reserve ?v]` missed a reserve of 100.00 when `?x` was 50.

## Cause

A function's result kept its type, and the long 100 is not the decimal 100.

## Fix

A computed number matches by value. One that the attribute cannot hold exactly, as 14.7 for a long, matches nothing. See [query types](../query-types.md).

## Cost

One conversion for each row.

## Tests

`TypeCheckerTest.aComputedNumberMatchesByValue`.
