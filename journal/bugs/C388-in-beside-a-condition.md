# C388: `IN` lost its index beside another condition

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

`code IN (1, 2) AND name = 'Party 1'` read the whole table.

## Cause

H2 gives an `IN` up if it has any other condition for its table, whichever column that is on.

## Fix

Tests other than `=` are hidden from H2's look-ups. So is an `=` with a constant, if it has no index and an `IN` in the same `AND` has one. An `=` in another clause, such as `ON`, can still make H2 give the `IN` up.

## Cost

None.

## Tests

`LookUpsTest`, and `in_loses_index_beside_a_condition.py`.
