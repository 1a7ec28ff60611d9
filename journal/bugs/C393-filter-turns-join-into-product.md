# C393: a filter turned a join by value into a product

## Found by

A model that tested Datalog.

## How it showed

Finding 4,000 payments among 60,000 timed out beside a filter.

## Cause

The join was priced as a whole walk for each row, and so tied with the filter.

## Fix

Rows that seek different values share the walk and its datoms in the estimate.

## Cost

Planning such a step counts the distinct values of one batch.

## Tests

`PlannerTest.aFilterDoesNotMultiplyAJoinByValue`, which counts rows at two sizes.
