# W5: a past answer changed with the plan, through a decimal's spelling

## Found by

A model that tested queries, pulls and values.

## How it showed

With 100.5 joined to 100.50, `(str ?v)` and `(* ?v 2)` as of one t changed after later writes (the check decimal_spelling).

## Cause

A variable takes the finer spelling when a second pattern matches it. A call ran as soon as its arguments were bound, and a rule does not pass a finer
spelling back, so the order of clauses showed.

## Fix

A call that binds, or a use of a rule, waits for every other clause that can bind a variable of its own which may be a decimal (`TypedBodies.waits`).
Where all that can run wait for each other, the first by its text goes. `TypeGraph` says which variables may be decimals.

## Cost

The planner has fewer choices where a decimal joins a rule with another clause, which can make such a query slower. Not measured.

## Tests

`AnyOrderTest` and `AnySpellingTest`.
