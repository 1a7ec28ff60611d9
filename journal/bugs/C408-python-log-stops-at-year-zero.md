# C408: an instant in the year 0 stopped Python's log for good

## Found by

A model that tested the clients.

## How it showed

`log` raised `InvalidError` for every page that held that fact.

## Cause

Varve has the year 0, and Python's types do not.

## Fix

Such a date or instant is a `YearZero`, a kind of string that can be sent back.

## Cost

None.

## Tests

`test_the_year_zero_stops_no_read`, and `testing/checks/python_log_stops_at_year_zero.py`.
