# C31: indexing long values ended the indexers

## Found by

A model that tested the log and storage.

## How it showed

`db/index` on an attribute with 1,000 short values and then 150 of 4 MB ended both indexers, at every start.

## Cause

`LongValues` fetched and copied the values of up to 1,024 rows at once, and sized each batch by the one before.

## Fix

It resolves one row at a time, in the block that holds it, and starts only as many reads together as `LargeBlocks` allows.

## Cost

Large values take a round trip for each 16 MiB. Speed was not measured.

## Tests

`LargeValuesTest.aScanFetchesThemAsItReachesThem`, and the check index_of_long_values.
