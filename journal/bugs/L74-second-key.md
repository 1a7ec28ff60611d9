# L74: a subject silently got a second key

## Found by

A model that reproduced the faults which the journal admitted, in 0.7.0.

## How it showed

After a restore, `seal` gave a new key to a subject who was newer than the dump. No dump then opened all their values.

## Cause

A missing row was taken for a new subject.

## Fix

`Inventory` compares the store with Varve's values after anything that may have been a restore, and marks lost keys. `seal` is unavailable for those. See [the design](../erasure-two-stores.md).

## Cost

Such a person needs a new UUID. After a restart of the key store, the first new subject needs Varve's writer.

## Tests

`SealModelTest`. On real processes, `restored_key_store_misleads`.
