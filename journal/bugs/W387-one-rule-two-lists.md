# W387: one rule on two lists dropped equal rows

## Found by

A model that tested the fixes of queries.

## How it showed

Lines of 50 and 20, and of 50, made 70.

## Cause

A list was known by its pattern's text alone.

## Fix

It is known by its source and the pattern's constants too.

## Cost

None was measured.

## Tests

`TotalsTest`, which now follows each advised remedy and holds its result to the model.
