# C365: a SQL statement outlasts its limit while the log of reads hangs

**Open,** with no test of its own.

## Found by

Run 83003 of [the record](../record-a261f86a.md#faults-of-the-product), which hangs a peer's disk.

## How it showed

A statement with a `statement_timeout` of 20 ms was `unavailable` after 2.0 s. Nothing was answered without its row in the log.

## Cause

`Reads.log` waits for the row with no deadline, so only the log's own 4 s bound it. Reads over HTTP give that wait their own limit and one second more.

## Next

Have both ports wait in one place, by HTTP's rule.
