# C399: a dry run passed what the real run refused

## Found by

A model that tested loading, and had not written the code.

## How it showed

A misspelt field, a token's role, a body of 18 MB and a `db/unique` on a million values all had "no faults".

## Cause

The dry run built its own requests, and knew none of the writer's limits.

## Fix

`transact --dry-run` sends each real request as an inquiry, which never commits. Both dry runs ask the writer for its limit when a transaction declares a constraint on an attribute. [The design](../csv-read-as-meant.md) has the choices.

## Cost

A round trip for each transaction of `transact --dry-run`, which it had only with `--key`.

## Tests

`DryRunTest`, `dry_run_passes_what_transact_refuses.py`, `dry_run_passes_large_unique.py`.
