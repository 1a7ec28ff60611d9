# L73: a restore took back a longer grace

## Found by

A model that tested erasure and rights, in 0.7.0.

## How it showed

The grace was raised after a backup, and a person erased. After a restore, the sweep destroyed the key at once.

## Cause

Only the key store had the grace.

## Fix

Every grace is a signed record in both stores, and an erasure has the longest since it was made. See [the design](../erasure-two-stores.md).

## Cost

One more attribute, `seal/grace-seconds`, and a transaction for each change. Lowering the grace no longer hastens erasures that are under way.

## Tests

`SealModelTest` and `StandingTest`. On real processes, `restore_shortens_the_grace`.
