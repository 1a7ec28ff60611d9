# W332: `some?` switched off every check of an input

## Found by

A model that tested Datalog.

## How it showed

A malformed date or a misspelt ident gave an empty answer.

## Cause

Any test of types waived every want, and any failure of a function.

## Fix

A want keeps its test, which excuses only a value that it keeps away. [The design](../totals-and-inputs.md) has more.

## Cost

None was seen.

## Tests

`HarmlessChangeTest`, and cases in `TypeRulesTest`.
