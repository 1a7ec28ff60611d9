# C434: writes that repeated a fact of one entity waited in its line

It came with the new [admission](../admission.md).

## Found by

A model that fixed [C428](C428-writes-that-only-name-one-entity.md).

## How it showed

Four writes with a predicate of 3 s each described one policy by a nested map, and changed nothing in it. Another write with that map waited 3 s.

## Cause

A write took one of its family's four places before its rehearsal, which is where predicates run and where an assertion proves redundant.

## Fix

A write takes its place after its rehearsal, by the changes that came of it, and one with slow predicates takes none. Only if the line is already full does it wait unrehearsed, unless the current values show that it changes nothing there.

The first version believed every rehearsal. But a function's result can be out of date by then, and so repeat the very value that another call has just saved. A hundred increments then passed the line together. What a function asserts now always counts.

## Cost

The first few writes that find a line full are rehearsed twice.

## Tests

`BackPressureTest.writesWithSlowPredicatesTakeNoPlaceInAClaimsLine` and `aWriteThatRepeatsAFactOfABusyClaimDoesNotWaitInItsLine`, and `restated_entity_refuses_writes.py`.
