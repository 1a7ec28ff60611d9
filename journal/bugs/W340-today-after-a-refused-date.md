# W340: a report showed today's figures after its date was refused

## Found by

A model that tested the clients.

## How it showed

psql went on after the error of `SET varve.as_of = '2024-03-31'`, and exited with 0.

## Cause

A refused `SET` left the setting as it was.

## Fix

The setting becomes `refused`, which no rollback undoes, and queries fail until it is set or reset. That covers a bad value, bad syntax, a misspelt name, `set_config`, and `SET LOCAL` without `BEGIN`. A refused `SET LOCAL` lasts only for its transaction, so it does not spoil a pool's connection.
Moments with no offset are still refused: a day could mean its start or its end.

## Cost

A program that ignored such an error must now `RESET`.

## Tests

`BasisTest`, and `report_of_today_after_a_refused_date.py`.
