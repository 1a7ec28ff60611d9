# W28: `longsAsStrings` gave entity ids as strings

## Found by

A model that tested the clients.

## How it showed

An id that was read by `:as`, `get-else`, `entid`, a tuple or a pattern with any attribute came as `"1048576"`, and a write to it made a new entity
(the check ids_as_strings).

## Cause

`Longs` knew an id only by its key in a pull, and `EntityColumns` only by a data pattern. Whatever was unknown became a string.

## Fix

A pulled entity knows which attribute is under each key (`PulledEntity`). A query's columns, and the slots of their tuples, ask `TypeGraph`. Where a
place can hold both ids and longs, only a number too large for an id becomes a string.

## Cost

A pulled entity takes one more reference. In a column of any attribute's values, small longs are now numbers.

## Tests

`QueryCallTest.anIdStaysANumberHoweverItIsRead`.
