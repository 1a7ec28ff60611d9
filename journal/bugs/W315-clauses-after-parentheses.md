# W315: clauses after a query in parentheses applied to its result

## Found by

A model that had not written the code, by asking PostgreSQL 15 the same queries. It was never released.

## How it showed

Over 0 to 6, `(SELECT k FROM a ORDER BY k LIMIT 4) OFFSET 1` gave 3 rows, where PostgreSQL gives 4. `(SELECT k FROM a LIMIT 2) ORDER BY k DESC` gave 1 and 0, where it gives 6 and 5.

## Cause

The parentheses were read as a subquery. PostgreSQL gives the clauses around them to the query inside, and refuses one that both have.

## Fix

The parser does the same, for `WITH`, `ORDER BY`, `LIMIT` and `OFFSET`.

## Cost

None.

## Tests

Thirteen queries in `like-postgres.txt`.
