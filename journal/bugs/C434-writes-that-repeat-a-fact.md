# C434: writes that repeat a fact of one entity wait in its line

**It is open.** It came with the new [admission](../admission.md).

## Found by

A model that fixed [C428](C428-writes-that-only-name-one-entity.md).

## How it shows

Four writes with a predicate of 3 s each describe one policy by a nested map, and change nothing in it. Another write with that map waits 3 s.

## Cause

A write takes one of its family's four places before its rehearsal, which is where predicates run and where an assertion proves redundant.

## What is left to try

Line up only for a family that has changed lately, or give up the place once a rehearsal proves slow. The first lets a burst on a quiet claim past the line, so it needs the checks of C366 and C367. Neither has been built.

## Test

`restated_entity_refuses_writes.py`.
