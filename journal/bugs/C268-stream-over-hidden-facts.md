# C268: a stream ended with `timeout` at a long run of hidden facts

## Found by

A model that tested reads under rights on a cluster.

## How it showed

A northern adjuster's stream of an attribute always failed at the same row, before 1.2 million claims of the south.

## Cause

Each step of a stream has its own time limit. The filter lay beneath the steps, so one step had to pass over all the hidden facts.

## Fix

The filter is applied above the steps, beside those for `since` and the further components. A fact is kept until it has been judged, so a failed step loses none.

## Cost

Under a policy, each fact of `datoms` or `indexRange` sets one more deadline. The stream sends nothing during such a run, and Python's `timeout` still bounds its wait for each part.

## Tests

`FilteredViewTest.aScanHasItsTimeLimitAnewForEachHiddenFact`.
