# S118: a second erasure left no step

## Found by

A model that reproduced the faults which the journal admitted, in 0.7.0.

## How it showed

Cancelling one of two requests, or one that was never made, showed the person again. Lifting a misspelt matter succeeded.

## Cause

An erasure and a cancellation ignored their references.

## Fix

Requests are kept by name, as holds are. A new `cancel` or `lift` of a name that never existed is invalid. Stored cancellations keep their meaning.

## Cost

A program that cancels under a name of its own must give the request's.

## Tests

`SealModelTest` and `StandingTest`. On real processes, `second_erasure_is_forgotten`.
