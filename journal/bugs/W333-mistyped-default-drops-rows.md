# W333: a default that did not fit lost its rows

## Found by

A model that tested Datalog.

## How it showed

With the default "9999-12-31" for an instant, every open claim was missing.

## Cause

An order passed over a default of another type.

## Fix

An order, `min`, `max` and `compare` refuse it, unless the query tests for it.

## Cost

`(> ?d 5)` beside the default "n/a" now needs a test such as `number?`.

## Tests

Cases in `TypeRulesTest`.
