# C152: a restored import hung for a minute if it was opened with an early clock

## Found by

A model that tested the fix of W131, which caused it.

## How it showed

`Embedded.open(directory, clock)` with a test's clock of 2020 waited for 60 s, and failed with "no transactor is writing".

## Cause

Going live settles every date up to the restore, and storage refuses a date that is far ahead of its clock. Both rules must stay.

## Fix

That opening is refused at once, and the message names the time of the restore. After one opening with the system's clock, the database is live like any other.

## Cost

A test with such a backup and an early clock has to open the database twice. Before W131 it opened at once, and dated its writes by the import and not by the clock.

## Tests

`RestoredImportTest`, which failed without the fix.
