# W393: `ORDER BY` passed over an alias that is a stored name

## Found by

A model that tested the fixes of SQL.

## How it showed

`SELECT DISTINCT ON (paidAt) paidAt::date AS "paidAt" …` gave three rows for one day.

## Cause

W342's fix let only a result with no alias be found without quotes.

## Fix

Any result that has a stored name is found so, as a subquery's column already was.

## Cost

None.

## Tests

`NamesAndParametersTest`.
