# W329: the check of totals missed a given attribute and a history's retractions

## Found by

A model that tested Datalog.

## How it showed

Three fees that were capped at 50 made 50.

## Cause

Cardinality was asked only of a constant, and never of a history.

## Fix

A fact's value is part of its source unless the attribute is known to have one value. [The design](../totals-and-inputs.md) has more.

## Cost

A total that the schema does not prove takes one more sort of its rows.

## Tests

`TotalsTest`.
