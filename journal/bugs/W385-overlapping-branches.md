# W385: the remedy for overlapping branches counted a fact twice

## Found by

A model that tested the fixes of queries.

## How it showed

Two bodies of a rule read one reserve with `get-else`. The total was refused, and the advised label gave 300 for 200. Release 0.7.0 gave 200.

## Cause

Any call made its branch a source of its own.

## Fix

Branches that compute the same from the same fact give one value. A constant, or arithmetic with one, stays its branch's own, and that refusal now gives both readings. [The design](../totals-and-inputs.md#what-a-second-test-found) has more.

## Cost

`(/ ?r 12)` in each of two overlapping branches is still refused.

## Tests

`TotalsTest`, which now follows each advised remedy and holds its result to the model.
