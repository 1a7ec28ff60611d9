# C246: sound queries are refused for their types (open)

Found by a model that compared the type checker with the release before it.

## How it showed

A query is `invalid` if an input shares a variable with stored values, and later clauses read that variable in several types. Its message names the remedy. `AnyRouteTest` counts these among its refusals.

## Cause

Rows hold plain values, so after an `or` nothing tells a given value, which each clause reads in its own type, from a stored one.

## Fix

None yet. The [last pass](../last-pass.md) came with a few more answers: computed numbers in tuples, and an input that the query tests for beside a stored value.

## What was tried or rejected

On paper only: typing the rest of the query once for each branch of the `or`. A branch whose types never meet would then be refused, and an attribute that is an argument would lose its type inside the new rule.

## Test

`TypeCheckerTest.aDefaultMayMeetAVariableAttribute`, which is expected to fail.

## Cost

None.
