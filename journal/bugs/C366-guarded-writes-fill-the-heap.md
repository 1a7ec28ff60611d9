# C366: a backlog of guarded writes filled the writer's heap

## Found by

A model that tested the limits of writes.

## How it showed

15,000 writes with `db/unchangedSince`, sent at once, took 48 s or more, with five or six takeovers. The heap stood at 100% after collections.

## Cause

A guard made two reads for each component, and its request kept them until its turn. Nothing bounded the prepared requests that waited for the serial stage, and admission counted only their bodies.

## Fix

Under 600 requests are prepared ahead, and a guard reads its family as a whole. See [Admission](../admission.md).

## Cost

If two changes of the last transaction fail a guard, its message may name the other one.

## Tests

`BackPressureTest.aBacklogIsNotPreparedFarAheadOfItsTurns`, `ComponentTest.aGuardOnALargeClaimHoldsLittleAndIsJudgedInOneTurn` and `backlog_of_guarded_writes.py`.
