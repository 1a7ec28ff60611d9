# W324: Python's iterators ended as if whole after an error

## Found by

A model that tested the clients.

## How it showed

A history that had raised `UnavailableError` was asked again, and ended after 5,000 of 30,001 rows. So did `log`, `datoms` and `stream`.

## Cause

They were generators, which Python ends at an exception.

## Fix

All four are one class, `Rows`, which goes on from its last part. After any other exception, such as an interrupt, it raises for good.

## Cost

One Python call for each row.

## Tests

`test_rows_go_on_after_an_error`, and `testing/checks/python_history_ends_short.py`.
