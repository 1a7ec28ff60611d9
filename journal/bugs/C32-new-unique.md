# C32: making an attribute unique stopped all writes for minutes

## Found by

A model that tested disks.

## How it showed

With `db/unique` added right after `db/index` on 300,000 values under load, no write was saved for two minutes.

## Cause

Until the indexer has rewritten them, old runs have no AVET for the attribute, and each look-up of one value scans them. The serial stage made thousands of those look-ups.

## Fix

The writer knows which indexes are still being built. It finds all of a transaction's values of such an attribute in one pass, and checks a new constraint against what came since its rehearsal in one pass too. With over a million values, `db/unique` is `overloaded` until the index is there.

## Cost

An admin may have to send `db/unique` again. An attribute that is made unique with no index still costs one pass for each transaction that writes it, until it is indexed. Not measured.

## Tests

`NewUniqueTest`. The check `new_unique_stalls_writes`.
