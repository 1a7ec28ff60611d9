# C362: a transactor that started before storage gave up its file

## Found by

[A restart of every node](../where-the-time-goes.md#what-went-wrong) on 5 billion facts.

## How it showed

Both transactors logged "cannot use its file of current values: cannot read SegmentId". Each then copied the other's file, and was cold for two minutes.

## Cause

A file is brought up to date from the log. Any failure to read the log counted against the file, and so did a feed that stood still for 5 s. A finished copy of another's file could be thrown away in the same way.

## Fix

Only the file's own faults count against it. The log is asked again four times a second, for the two minutes that doing without the file would take.
After 5 s of that, a writer stops holding requests back for the file.

## Cost

If the log that follows a file cannot be read at all, the transactor stays cold for two minutes longer.

## Tests

`WarmUpTest.aFileOutlastsStorageThatIsStillStarting`, for its own file and for another's.
