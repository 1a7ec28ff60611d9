# C431: a typo beside `SET LOCAL` spoiled a pool's connection

## Found by

A model that tested the fixes of SQL.

## How it showed

After `BEGIN; SET LOCAL varve.as_of = 2; SELECT 'O'Brien'` and a `ROLLBACK`, every query got 22023.

## Cause

The text could not be split, so its `BEGIN` never ran, and W340's fix took the refused choice for a lasting one. It also did so for a local `set_config`, and for the `SET` of an `UPDATE`.

## Fix

A refused local choice that follows a `BEGIN` in its text begins that transaction, which the error then fails. Simply dropping the refusal would have let the next query give today's figures. `set_config(name, value, true)` is local, and an `UPDATE` chooses nothing.

## Cost

Such a connection needs a `ROLLBACK`, where PostgreSQL's would be idle.

## Tests

`BasisTest`.
