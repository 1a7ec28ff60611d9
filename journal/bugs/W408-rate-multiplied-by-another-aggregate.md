# W408: another aggregate multiplied a rate in a rule of two bodies

## Found by

A model that tested the third fixes of totals, imports and SQL.

## How it showed

One reserve of 100 at a rate of 2 gave 400 beside a count of its policy's two holders.

## Cause

Since the fix of W395, a rule gave only its widest source, which also served as the narrowest.

## Fix

If they differ and the query has another aggregate, the value is followed a second time, to its narrowest source.

## Cost

Such a query uses that rule twice.

## Tests

`TotalsTest`, and `rate_multiplied_by_another_aggregate.py`.
