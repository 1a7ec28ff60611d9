# W163: a history skipped a row when rights changed between pages

## Found by

A model that [tried rights](../rights-tried.md) on a cluster, before their release.

## How it showed

A fact of the first page was withheld. The second page then began a row late, and the claim's loss date was on neither.

## Cause

The cursor counts the rows of a transaction that the caller has seen.

## Fix

Under a policy it also holds a hash of the last row, as a query's does. If that row has moved, the cursor is `invalid`.

## Cost

Under a policy, a page that starts within a transaction walks the history a second time.

## Tests

`PolicyTest.soIsThatOfAHistory`.
