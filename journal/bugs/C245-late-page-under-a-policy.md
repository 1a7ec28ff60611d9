# C245: under a policy, a late page was too large

## Found by

A model that tried to break the fixes of rights. No release had the bug.

## How it showed

An auditor got 300 of 900 wide rows, and then `too-large`.

## Cause

The fix of [W203](W203-cursor-with-equal-rows.md) held all the earlier rows in memory to hash them.

## Fix

It hashes them from a stream, within the query's time limit.

## Cost

None beyond that of W203.

## Tests

`LargeRecordsTest.pagesGoOnPastWhatAQueryCanHold`.
