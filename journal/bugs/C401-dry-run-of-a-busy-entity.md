# C401: a dry run was quadratic in the changes of one entity

## Found by

A model that tested loading, and had not written the code.

## How it showed

60,000 rows for one account had not ended after 130 s.

## Cause

Each read of the present went through the whole tried history.

## Fix

An assertion and its retraction move to a second set, which only reads of the past open. [The design](../csv-read-as-meant.md) has the choices.

## Cost

A retraction writes three entries in place of one.

## Tests

`TriedFactsTest`, `dry_run_of_busy_entity.py`.
