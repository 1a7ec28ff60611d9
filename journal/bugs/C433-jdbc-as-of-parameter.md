# C433: JDBC's `AS OF ?` failed from its fifth run on

## Found by

A model that tested the fixes of SQL.

## How it showed

In transactions, `SELECT * FROM claim FOR SYSTEM_TIME AS OF ?` got 0A000 each time, if the table had other columns then.

## Cause

JDBC then describes the statement and not its portal. It was told today's columns, and the run refused to give others.

## Fix

The description of such a statement waits for the next message. If that binds it, the columns are those of the moment given.

## Cost

A prepared statement that is run again at a moment with other columns still gets 0A000 once, as after a change of a table in PostgreSQL. JDBC keeps the old description, so no rows could be right.

## Tests

`BasisTest`, and `jdbc_as_of_parameter_fails_from_fifth_run.py`.
