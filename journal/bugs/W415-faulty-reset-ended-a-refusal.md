# W415: a reset that could not run took back a lost `SET`

## Found by

A model that tested the third fixes of totals, imports and SQL.

## How it showed

After `SET varve.as_of = 2; SELECT nope; RESET varve.asof`, the next query read today.

## Cause

Any skipped reset counted as the client's last choice, even a misspelt one, or a local one outside a transaction.

## Fix

Those leave an earlier choice as it is.

## Cost

None that was seen.

## Tests

`BasisTest`.
