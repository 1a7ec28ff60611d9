# C446: a slow spec beside a new composite was never saved while others wrote

## Found by

A model that tested the write path.

## How it showed

A new claim and its first payment were always `overloaded`, if a spec of 100 ms asked for `t()` or read a busy fact. 0.7.0 saved them.

## Cause

The fix of [C372](C372-a-slow-predicate-stops-writes.md) narrowed the cases in which a turn waits for slow predicates, and left out a verdict that is always stale.

## Fix

A turn waits again for any prepared request that can have no draft, and the list of cases is deleted. A verdict that still holds is used as before, so it waits only for one that is stale.

## Cost

As in 0.7.0, such a spec holds up other writes while it runs.

## Tests

`BesideOtherWritesTest.aSlowSpecThatIsAlwaysStaleIsSavedWithAComposite` and `slow_spec_with_a_composite_never_saved.py`.
