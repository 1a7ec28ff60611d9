# S17: a write token used up the schema for good

## Found by

A model that tested the faults which the project's own journal and manual admit.

## How it showed

After 8,398 long idents from a write token, an admin could not add or rename an attribute.

## Cause

Any writer may create idents, and admins were bound by the same lifelong totals.

## Fix

Without the admin role, each of the five totals stops at 15/16 of its limit, and is `forbidden` beyond.

## Tried and failed

Refusing as `too-large` shut out admins over HTTP too. Their token goes to the writer only after a `forbidden`.

## Cost

The last sixteenth takes an admin. A schema that was used up before stays so.

## Tests

`SchemaTest.aWriterCannotUseUpTheSchemaForAdmins`. The check `schema_used_up`.
