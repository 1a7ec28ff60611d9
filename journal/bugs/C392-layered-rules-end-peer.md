# C392: a chain of rules took exponential time to type

## Found by

A model that tested Datalog.

## How it showed

Fourteen layers were `too-large`, and 70 queries of twelve layers ended the peer.

## Cause

A rule that could be shared was solved a second time, with new inputs, so the work doubled at each layer. The cache weighed the result by its text.

## Fix

The first solution is shared. A kept query is weighed by every clause that was typed for it.

## Cost

The cache holds about half as many small queries.

## Tests

`CountedWorkTest.layersOfRulesAreTypedOnceEach`.
