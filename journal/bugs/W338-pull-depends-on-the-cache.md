# W338: a pull depended on the cache

## Found by

A model that tested reads.

## How it showed

With `*` and an `:as` of the same key, the first pull lacked a value that the second had.

## Cause

A step that waited for a fetch replaced the wildcard's value, and then proved to have none.

## Fix

It gives way to the wildcard's value then, as a cached step does. Always dropping that value would have changed answers that were the same everywhere.

## Cost

None was seen.

## Tests

`PullTest.aRenamedSelectionThatFindsNothingLeavesTheKeyToTheWildcard`.
