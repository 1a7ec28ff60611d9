# C447: a slow spec that asks for `t()` was never saved on an idle database

## Found by

A model that tested the write path.

## How it showed

A new claim with such a spec of 100 ms was always `overloaded`, though nobody else wrote. 0.7.0 refused it too, unless it had [a new composite](C446-a-slow-spec-with-a-composite.md).

## Cause

The spec's verdict cannot be used again, since a preparation only guesses the transaction's instant. Nor would its turn wait for it.

## Fix

Its turn waits for it if nothing has committed since it was prepared. While others keep writing it is still `overloaded`, as a slow function is.

## Cost

A write that comes during that turn waits for the spec.

## Tests

`BesideOtherWritesTest.aSlowSpecThatAsksForTIsSavedWhileNobodyElseWrites` and `slow_spec_never_saved_on_an_idle_database.py`.
