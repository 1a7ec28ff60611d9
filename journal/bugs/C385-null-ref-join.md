# C385: a NULL ref made a join read the whole table

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

Two claims with no claimant failed with 53200.

## Cause

H2 looks NULL up both for `=` and for `IS NULL`, so a look-up of NULL had to scan.

## Fix

Every test but `=` and `IN` is hidden from H2's look-ups, and a look-up of NULL gives no rows.

## Cost

None.

## Tests

`like-postgres.txt`, `LookUpsTest`, and `null_ref_joins_whole_table.py`.
