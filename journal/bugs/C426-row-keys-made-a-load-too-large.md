# C426: The loader's mark made a transaction too large

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

A transaction of 16,000 sparse rows, which 0.7.0 saved, had 38.4 MB against the limit of 33.5.

## Cause

`db/rowKeys` repeated the key's name for each operation.

## Fix

It has a name and a count for each run of operations. No release has the former form.

## Cost

None.

## Tests

`KeyedRowsTest`.
