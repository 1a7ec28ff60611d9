# C365: a SQL statement outlasted its limit while the log of reads hung

## Found by

Run 83003 of [the record](../record-a261f86a.md#faults-of-the-product), which hangs a peer's disk.

## How it showed

A statement with a `statement_timeout` of 20 ms was `unavailable` after 2.0 s.

## Cause

`Reads.log` waited for the row with no deadline.

## Fix

It waits for what is left of the limit and one second more, as HTTP does, and then fails with 57014, which quotes no value.

## Cost

That error may be sent before its row is on the disk.

## Tests

`RightsTest`.
