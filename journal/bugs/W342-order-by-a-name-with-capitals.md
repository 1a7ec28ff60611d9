# W342: `ORDER BY` passed over a result whose name has capitals

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

`SELECT paidAt::date … ORDER BY paidAt` sorted by the instant, and `DISTINCT ON` kept too many rows.

## Cause

Results were matched by exact name, and columns by `Name.matchesStored`.

## Fix

A result that is named after a stored column is matched as that column is.

## Cost

None.

## Tests

`NamesAndParametersTest`, `order_by_ignores_result_with_capitals.py`, and such queries in `sql_against_postgres.py`.
