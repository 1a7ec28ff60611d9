# W410: a rate that branches handed on counted once for two tags

## Found by

A model that tested the third fixes of totals, imports and SQL.

## How it showed

With `[(ground ?low) ?rate]` in a branch, three tags gave 20 for 30.

## Cause

A number was its branch's own only if it was written there, or a function took it with something else.

## Fix

A constant or an argument is the branch's own in a copy, and in a function of one argument, too.

## Cost

Branches that overlap and hand on the same argument need a label, as they do for a constant.

## Tests

`TotalsTest`, and the first two cases of `fee_picked_inside_a_branch.py`. The others are W413.
