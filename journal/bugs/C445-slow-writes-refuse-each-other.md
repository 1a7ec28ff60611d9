# C445: slow writes to one entity refused each other

## Found by

A model that tested the write path.

## How it showed

Sixteen clients changed one entity with functions or specs of 100 ms, and 6 to 15% were `overloaded` after 3 s. 0.7.0 saved all.

## Cause

The fix of [C373](C373-a-long-text-behind-a-slow-write.md) dropped the line of slow requests. So all ran their code at once, one won each round, and the unlucky ran out of turns.

## Fix

From its second miss a slow request goes one at a time again, in a line that quick requests never join. It takes its room before the line, and leaves the line to wait for a larger room, so the two cannot deadlock.
A line for each family was not built: requests that change one family and read another's contend too.

## Cost

As in 0.7.0, a slow request that has missed two turns can wait behind an unrelated one, and is `overloaded` if that takes over 4 s.

## Tests

`BesideOtherWritesTest.slowWritesToOneClaimAreAllSaved` and `slow_writes_refuse_each_other.py`.
