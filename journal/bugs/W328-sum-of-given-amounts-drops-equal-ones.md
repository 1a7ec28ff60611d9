# W328: a total of given amounts counted equal ones once

## Found by

A model that tested Datalog.

## How it showed

A bank's lines of 50, 50 and 20 made 70.

## Cause

The check followed only patterns on a database.

## Fix

A given row is a source, and so is whatever picks it or a branch's constant. [The design](../totals-and-inputs.md) has more.

## Cost

Given rows that a total takes are checked for repeats in each run.

## Tests

`TotalsTest`, and cases in `TypeRulesTest`.
