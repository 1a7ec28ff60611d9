# W350: the manual's export reordered updates that overlap

## Found by

A model that tested loading, and had not written the code.

## How it showed

A claim ended `approved` where PostgreSQL had `paid`.

## Cause

`now()` is when a transaction began, and the recipe sorted by it.

## Fix

The recipe orders transactions by their last change, and dates each no earlier than the one before. It also nets each row's changes, so a changed key is a delete and an insert. [The design](../csv-read-as-meant.md) has the choices.

## Cost

The audit table needs a serial number.

## Tests

`csv_from_postgres.py`, `audit_recipe_reorders_updates.py`.
