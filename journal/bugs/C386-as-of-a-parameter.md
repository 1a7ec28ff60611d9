# C386: `AS OF $1` needed today's columns

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

After a new attribute it failed with 0A000 on every try, and after a rename with 42703.

## Cause

The statement was described at Parse, when its moment was unknown.

## Fix

Such a statement is prepared at each Bind, with its arguments. It is refused only if the client holds another description, and does not ask for the portal's.

The first fix still failed for a client that describes the statement before it binds, since a renamed column is not in today's schema. Such a description now goes back to the latest schema that suits the statement.

## Cost

Its errors come at Bind. A client that describes the statement and never the portal, as asyncpg does, still gets 0A000 where the columns differ from those described.

## Tests

`BasisTest`, and `as_of_parameter_needs_todays_columns.py`.
