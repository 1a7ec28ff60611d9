# An empty field in a URL counted as absent

## Found by

A model that tried the earlier fixes of writes.

## How it showed

`/v1/log?to=` gave the log up to the present, so a script with an unset variable got more than it asked for. `db=` skipped the check of the database.

## Cause

An empty value was read as null.

## Fix

It is `invalid`.

## Cost

A caller must leave such a field out. The manual never showed one.

## Tests

`ApiTest.pagesTheLog`, whose new cases failed before the fix. It had pinned the old reading.

The first case is now refused on a real cluster.
