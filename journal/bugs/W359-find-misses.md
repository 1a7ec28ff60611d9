# W359: `find` left out values that open

## Found by

A model that tested erasure and rights, in 0.7.0.

## How it showed

A name that was changed after the key store's backup opened after the restore, but was not found.

## Cause

Only `seal` wrote hashes, and nothing knew that some were missing.

## Fix

`Inventory` writes them again before `find` answers. `find` fails if a value whose key is lost may be the text. See [the design](../erasure-two-stores.md).

## Cost

A sweep reads the values since the last one. Lost keys stop searches until their values are replaced or erased.

## Tests

`SealModelTest` and `SealFaultsTest`. On real processes, `find_misses_after_a_restore`.
