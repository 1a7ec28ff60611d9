# W343: a parameter took its type from `WHERE`

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

An instant lost its time of day, and money became a float.

## Cause

A parameter keeps the first type that it meets, and clauses were translated in the order in which they run.

## Fix

A pass that only infers types reads them in PostgreSQL's order: `FROM`, results, `WHERE`, `HAVING`, `ORDER BY`, `GROUP BY`, `DISTINCT ON`, the limits, and windows' keys. A subquery comes before the operand of its `IN`.

## Cost

None: such statements were translated twice before.

## Tests

`NamesAndParametersTest`, `parameter_takes_type_from_where.py`, and repeated parameters in `sql_against_postgres.py`.
