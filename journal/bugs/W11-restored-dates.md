# After a restore, a past date got another answer

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

A date that the parent had answered gave an older value after a restore: from a backup made while importing, or with the clock of the restoring
machine ten minutes behind.

## Cause

A database that was importing had no lost dates at all, and the lost dates ended by the operator's clock alone.

## Fix

They end at the later of that clock and the time that a quorum of the log group has reached, for every database. So that a migration can go on, a date
among them is not lost once an imported transaction follows it within the span. No format changes.

Dates that the restored database imports again are answered from what it imports, so they match the parent's only if the files do. Losing those too
would make every resumed migration unreadable by date.

## Cost

Two look-ups for a read of a date in the span. A database that an earlier release restored while importing still has no lost dates.

## Tests

`BackupTest.aRestoredImportLosesTheDatesThatItDoesNotReach` and `theLostDatesEndByTheClustersClock`; the checks `restored_import_dates` and
`restore_with_slow_clock`.
