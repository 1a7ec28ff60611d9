# C387: a moving sum could not be stopped

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

It ran for over 20 s under a limit of 3.

## Cause

H2 added each frame up anew, and called nothing back.

## Fix

[Windows are worked out in Varve](../sql-memory-and-windows.md). A frame costs a few steps for each row, and each step checks the limit.

## Cost

None. The limit on sliding frames is gone.

## Tests

`RefusalsTest`, and `moving_sum_cannot_be_stopped.py`.
