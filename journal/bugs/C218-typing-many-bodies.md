# C218: a query with 1,600 rule bodies passed its time limit

Found by a model that ran the older checks again.

## How it showed

It took 7 to 9 s on busy cores, where the release before took 0.2 s.

## Cause

The type checker searched the whole graph from each variable of each body.

## Fix

Where all that a variable is connected with has one stored type, there is nothing to search for. That is found once for all of them (`TypeGraph.isUniform`).

That left parameters of several types. Now what lies beyond the use of a rule with over 64 bodies is searched once, and each body's search takes the result (`TypeGraph.beyond`).
A table of 600 bodies with constants had also needed more than 16 MiB, since each search kept every constant.

## Test

`CountedWorkTest.typingManyBodiesTakesWorkInProportion`, and `soDoesTypingAParameterOfSeveralTypes`, whose five shapes all failed before.

## Cost

In a rule with over 64 constants, only the last pass refuses an input that equals none of them and fits no stored type. Other shapes may still take quadratic time, within the query's limit.
