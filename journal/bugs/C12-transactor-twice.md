# C12: a second process with a transactor's name stopped all writes

## Found by

A model that tested the commands.

## How it showed

A process that no peer calls took the lease and renewed it. Both listed transactors stood by for good.

## Cause

The lease is known by name. Peers reached the listed node of that name, so none complained, and that node did not watch its own name.

## Fix

A standby that peers hail, and that has seen the lease held under its own name for three seconds with nothing saved, asks storage to end it. A process that no peer calls never does, so it cannot depose the listed one.

## Cost

Writes stop for about three seconds each time that the stray process wins an election.

## Tests

`FailureDetectorTest`. The check `transactor_twice`.
