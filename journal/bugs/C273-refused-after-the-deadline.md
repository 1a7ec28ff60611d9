# A cold writer refused requests only after their callers had given up

## Found by

A model that read what the journal admits.

## How it showed

Most failed first tries of [a cold writer](../cold-writer-catches-up.md) were `unknown-outcome`. In a simulation with slow storage, so were all of 600 writes, though 344 had not been begun.

## Cause

Each queue judged a wait by a constant, and only when the request reached its head.

## Fix

A request that still waits to be prepared is `overloaded` half a second before its caller's deadline, or a fifth of its time if that is less. That needs the filters to rule its key out. Until they are loaded, and once work on it has begun, its outcome stays unknown. The start-up cache of the archive is a matter of speed, and was left.

## Cost

A timer for each request that has to queue. One that could just have been saved in the last moment is refused.

## Tests

`ColdWriterTest.whatStillWaitsForItsTurnIsRefusedBeforeItsCallerGivesUp`: 344 are `overloaded`, and none without the fix. Its first version cached no filters, and failed with the fix too. The cold writer's benchmark was not run again.
