# W390: another aggregate multiplied a constant

## Found by

A model that tested the fixes of queries.

## How it showed

`(sum ?fee) (count ?part) :with ?claim` counted a constant fee for each part. So it was for the value of an entity that a pattern names.

## Cause

A value whose source had no variable was not checked for repeats.

## Fix

A constant counts once for each value of the variables of `:with`, and a named entity's value once. Both are checked.

## Cost

Such a query may take one more sort.

## Tests

`TotalsTest.aRefusalGivesBothReadings`.
