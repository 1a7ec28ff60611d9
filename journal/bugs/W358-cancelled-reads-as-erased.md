# W358: a cancelled erasure read as erased

## Found by

A model that tested erasure and rights, in 0.7.0.

## How it showed

The key store was restored to between an erasure and its cancellation. `open` said erased, `find` left the person out, and `seal` was forbidden.

## Cause

Varve was asked only about rows that the key store called live.

## Fix

Every answer adds up the steps of both stores. See [the design](../erasure-two-stores.md).

## Cost

Varve is asked about erased subjects too.

## Tests

`SealModelTest`. On real processes, `cancelled_erasure_reads_as_erased`.
