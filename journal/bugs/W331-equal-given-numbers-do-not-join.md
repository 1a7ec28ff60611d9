# W331: 500 and 500.00 did not join

## Found by

A model that tested Datalog.

## How it showed

A table's band was found, and was lost once the number was also compared with an amount.

## Cause

Inputs got one type only if they met nothing else, and a branch's constants were left out.

## Fix

Numbers that share a variable always get one type. [The design](../totals-and-inputs.md) has more.

## Cost

A whole number that shares a variable with a decimal shows as a decimal.

## Tests

`HarmlessChangeTest`, and cases in `TypeRulesTest`.
