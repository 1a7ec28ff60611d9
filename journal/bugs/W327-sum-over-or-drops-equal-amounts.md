# W327: a sum over branches or slots counted equal amounts once

## Found by

A model that tested Datalog.

## How it showed

An indemnity and an expense of 100.00 each made 100.00.

## Cause

The check compared only the entities of branches, and took `untuple` for `ground`.

## Fix

Each branch gives its source, and a list is checked for equal members. [The design](../totals-and-inputs.md) has more.

## Cost

A total that the schema does not prove takes one more sort of its rows.

## Tests

`TotalsTest`, and cases in `TypeRulesTest`.
