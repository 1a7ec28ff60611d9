# W314: SQL told rows apart after it had converted them

## Found by

Reading the new sorting code for queries that random ones do not reach, and asking PostgreSQL. It was never released.

## How it showed

`SELECT DISTINCT big FROM claim UNION ALL SELECT 1::real` gave 2 rows, where PostgreSQL gives 7,367. An `IN` over such a query with `OFFSET` found nothing.

## Cause

A side of a set, or a subquery after `IN`, is converted to the type of the other side. The SELECT took the converted values as its own, and did its `DISTINCT` and `ORDER BY` on them.
A float can make different numbers equal.

## Fix

Rows are sorted and told apart by the SELECT's own values. Converted ones are further columns.

## Cost

A converted query works out its results twice, and holds both while it sorts. Others are unchanged.

## Tests

Three queries in `like-postgres.txt`, and those of `sql_in_batches.sql`.
