# W316: `IN` converted its value to the list's type

## Found by

A model that had not written the code, by asking PostgreSQL 15 the same queries. It was never released.

## How it showed

`0.1 IN (0.1::real, 1)` and `16777217 IN (16777216::real, 1)` were true, where PostgreSQL says false.

## Cause

PostgreSQL converts only the items, and then compares as `=` would, which for a `real` and another number is in `double precision`. Varve rounded the value to `real` too.
It also took only constants for the list. PostgreSQL takes every item that names no column of that SELECT, so `0.1::real IN ((SELECT 0.1), 0.2)` differed too.

## Fix

A list of constants follows PostgreSQL's rule, and shares the choice of a type with `=`. Any other list is compared item by item, and is refused if a conversion could depend on which items PostgreSQL takes together.

The first fix followed its test for an item that names a column. That still differed for a column in `OVER`, and for a subquery that is a group's key.

## Cost

A list with a column or a subquery in it may need a cast, if it mixes floats with other numbers, or dates with times.

## Tests

Two queries in `like-postgres.txt`, and five in `RefusalsTest`.
