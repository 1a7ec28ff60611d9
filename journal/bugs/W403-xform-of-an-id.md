# W403: `[:db/id :xform name]` left its key out

## Found by

A model that tested the fixes of queries.

## How it showed

The pull had no `db/id`, and no error.

## Cause

The check of transforms came after the case for `db/id`.

## Fix

It is refused, as for any other value that is no name.

## Cost

None.

## Tests

`PullTest`.
