# W15: Connection.log answered from an older basis

## Found by

A model that tested the read path.

## How it showed

`log(t, t)` on one connection, just after another had saved t, was empty with no error in 155 of 200 tries.

## Cause

`Peer.log` waited only for the peer's own writes, and then took the lesser of `toT` and its basis.

## Fix

`Bases.reachLog` reaches `toT` and the transaction before `fromT`. Only a number that no transaction can have means "no end".

## Cost

A program that gave some large number for "no end" now waits and gets `not-ready`. The changelog has the step. `EmbeddedTest` and the simulation's reader of the
log relied on the clamp: the latter now demands every transaction up to `toT`.

## Tests

`LineageTest.theLogWaitsForBothItsEnds`, and the check log_up_to_a_number.
