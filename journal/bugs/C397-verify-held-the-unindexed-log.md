# C397: `verify` held the whole unindexed log

## Found by

A model that tested the operator's tools.

## How it showed

`verify --backup` of a salvage with no index ran out of a heap in which it passed the same salvage with its indexes.

## Cause

Its check of unique values opens a database value, which holds every transaction after the last run.

## Fix

It weighs that log first. If it would take over a third of the heap, it checks all but the unique values, and says so.

## Cost

The unindexed log is read once more. Such a backup's unique values are checked only once a cluster has indexed it.

## Tests

`verify_holds_unindexed_log.py`.
