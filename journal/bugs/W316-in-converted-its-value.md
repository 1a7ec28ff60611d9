# W316: `IN` converted its value to the list's type

## Found by

A model that had not written the code, by asking PostgreSQL 15 the same queries. It was never released.

## How it showed

`0.1 IN (0.1::real, 1)` and `16777217 IN (16777216::real, 1)` were true, where PostgreSQL says false.

## Cause

PostgreSQL converts only the items, and then compares as `=` would, which for a `real` and another number is in `double precision`. Varve rounded the value to `real` too.
It also took only constants for the list. PostgreSQL takes every item that names no column of that SELECT, so `0.1::real IN ((SELECT 0.1), 0.2)` differed too.

## Fix

`IN` follows both rules, and shares the choice of a type with `=`.

## Cost

None.

## Tests

Four queries in `like-postgres.txt`.
