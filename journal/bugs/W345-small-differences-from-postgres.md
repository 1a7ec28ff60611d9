# W345: small differences from PostgreSQL

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

`right('abc', -2147483648)`, an interval times over 2^53, the least floats, a history with two columns `_from_t`, and the name of `SHOW`'s column. From the leads: `interval '1 hour 2' day`, `date_part('second', …)`, the name of `(SELECT * …)`, a `FILTER` that guards a window's division, and `=` on a date that cannot be stored.

## Cause

Each had its own.

## Fix

The first and the interval with a unit are refused. An attribute that clashes with a history's column gets its id as a suffix, in SQL's histories alone, so that no extract's column changes. The rest now agree.

## Cost

None.

## Tests

`like-postgres.txt`, `RefusalsTest`, `NamesAndParametersTest`, `ProtocolTest`, `sql_differs_from_postgres.py` and `show_names_its_column_otherwise.py`.
