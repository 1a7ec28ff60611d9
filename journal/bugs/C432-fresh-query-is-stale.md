# C432: a query that was parsed and run in one batch could be stale

## Found by

A model that tested the fixes of SQL.

## How it showed

While a table gained attributes, 29 of 133 runs of `SELECT *` failed with 0A000.

## Cause

Since W341's fix, Parse reads one basis and Execute chooses a newer one.

## Fix

If a query that chooses the basis finds its columns changed, it runs at the basis where its batch prepared it. A Flush, a Sync or a change of the basis's settings forgets that basis, so W341 stays fixed. PostgreSQL also gives the old columns, since its Parse holds the change up.

Choosing the basis at Bind was not tried: a Bind and a Flush would then hide a later write from the next query.

## Cost

Such a query is translated once more.

## Tests

`BasisTest`.
