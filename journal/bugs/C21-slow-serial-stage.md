# C21: transactions within the limits stalled everybody's writes

## Found by

A model that tested the log group and the writer.

## How it showed

10,000 `db/ensure` checks on one claim stopped writes for half a minute. A constraint that the data broke had its attribute read a second time while others waited.

## Cause

Each check read its spec and then its entity, so the one remembered join of a family with the transaction was made again every time. A rehearsal kept only the constraints that held, and any new ident discarded those.

## Fix

Specs are read once, and checks go a family at a time. A speculative value remembers four joins, and finds one entity in its frames by binary search. A rehearsal keeps the two facts that clash, and the serial stage looks only at those. What it found outlasts a change of the rules.

The check `refused_constraint` still failed after that, twice in three runs, with waits of 0.3 to 0.9 s. To see whether the two facts still held, the serial stage read their entities' whole lists, of 200,000 values.
It now asks the index for the one value. Without an index, or for a change of cardinality, it still reads those lists.

## Cost

Of several checks that fail, the one reported is now the first by family. Speed was not measured beyond the checks.

## Tests

`EffortTest.aConstraintThatTheDataBreaksIsNotReadAgainInItsTurn`, `norAreTheListsOfTheTwoEntitiesThatClash` and `aSpecIsReadOnceForAllItsEntities`. The checks `many_ensures` and `refused_constraint`.
