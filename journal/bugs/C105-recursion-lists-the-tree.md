# C105: a recursive rule that tests a few entities listed the whole tree first

## Found by

A model that tested the fixes of queries.

## How it showed

Testing 50 flagged units under 8 heads, in a tree of 100,000, was `too-large` (the check recursion_lists_the_tree).

## Cause

The fix of C67 guessed four rows for a recursion that is asked backwards, however large the tree.

## Fix

It is guessed to give an eighth of its largest pattern. So it still runs before a scan of the link, and after a pattern that selects.

## Cost

The eighth is a guess: a pattern with more rows than that runs after the recursion. Not measured.

## Tests

`BackwardRecursionTest.aFewEntitiesAreTestedWithoutListingTheTree`.
