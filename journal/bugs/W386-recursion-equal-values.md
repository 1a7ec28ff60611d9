# W386: a recursion's equal values counted once

## Found by

A model that tested the fixes of queries.

## How it showed

The depths 0, 1, 2, 1 and 3 made 6. Beside a count the total was refused, and the advice gave 6. Release 0.7.0 gave 7 there.

## Cause

A recursion handed on its first value's source, so all the claims under one root had one.

## Fix

If a recursion changes the value, or no fact is behind it, its other parameters are part of the source.

## Cost

None was measured.

## Tests

`TotalsTest`, which now follows each advised remedy and holds its result to the model.
