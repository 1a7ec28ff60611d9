# W326: a second aggregate multiplied a sum

## Found by

A model that tested Datalog.

## How it showed

`(sum ?reserve) (sum ?paid)` gave reserves of 340 for 140, with the `:with` that Varve advised.

## Cause

All aggregates share one set of rows, and nothing asked whether a fact came twice.

## Fix

The run refuses a total whose source repeats, and gives the query to ask by itself. [The design](../totals-and-inputs.md) has more.

## Cost

A total that the schema does not prove takes one more sort of its rows.

## Tests

`TotalsTest`, and `DifferencesTest`.
