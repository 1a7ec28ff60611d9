# W404: a subquery's column lost a stored name's capitals

## Found by

A model that tested the fixes of SQL.

## How it showed

`SELECT (SELECT z.paidAt …)` named its column `paidat`.

## Cause

The name was taken from the text, before the subquery's tables were known.

## Fix

If an attribute has that name with capitals, the subquery is translated to find it.

## Cost

Such a subquery is translated once more.

## Tests

`NamesAndParametersTest`.
