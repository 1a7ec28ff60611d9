# C269: under a policy, a query with `:limit` never got its third page

## Found by

A model that tested reads under rights on a cluster. No release had the bug.

## How it showed

With one unrelated fact withheld, the third page of 20 was `invalid` every time, as if rights had changed.

## Cause

The fix of [W203](W203-cursor-with-equal-rows.md) runs the query again for the rows so far, and the query's own `:limit` cut those to one page.

## Fix

That run goes past the `:limit`.

## Cost

None.

## Tests

`PagesUnderPolicyTest.thePagesMakeUpTheWhole`.
