# An `#inst` with a time of day and no offset was taken as UTC

## Found by

A model that tried the earlier fixes of writes.

## How it showed

`#inst "2020-02-03T04:05"` was saved as 04:05 UTC. The same text in JSON is `invalid`, and the manual says that an instant has an offset.

## Cause

The reader followed Clojure, which assumes UTC.

## Fix

A time of day needs its offset. A bare day, month or year, as in `#inst "2024-06-01"`, still means its start in UTC, since programs written for Datomic spell it so. The manual now says that.

## Cost

EDN that relied on the assumption must add `Z`.

## Tests

`EdnTest.aTimeOfDayNeedsItsOffset`, which failed before the fix.

The first case is now refused on a real cluster.
