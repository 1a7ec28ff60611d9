# W388: a flat fee counted once if a rule found the claims

## Found by

A model that tested the fixes of queries.

## How it showed

Four claims at 5 made 5.

## Cause

Only the entities of the query's own patterns were taken for what a constant may count for.

## Fix

So are the entities that a rule or an `or` gives, and the values of a many-valued reference. If there are several, the refusal says that the user may choose.

## Cost

None was measured.

## Tests

`TotalsTest`, which now follows each advised remedy and holds its result to the model.
