# C218: a query with 1,600 rule bodies passed its time limit

Found by a model that ran the older checks again.

## How it showed

It took 7 to 9 s on busy cores, where the release before took 0.2 s.

## Cause

The type checker searched the whole graph from each variable of each body.

## Fix

Where all that a variable is connected with has one stored type, there is nothing to search for. That is found once for all of them (`TypeGraph.isUniform`).

## Test

`CountedWorkTest.typingManyBodiesTakesWorkInProportion`.

## Cost

None. Typing is still quadratic in the bodies of a rule whose parameter has several types, within the query's time limit.
