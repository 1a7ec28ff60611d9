# C11: an unreadable filter file stopped writes

## Found by

A model that tested the log group and the writer.

## How it showed

With a file in `filters/` cut short, every write of a new unique value got `unknown-outcome`, and nothing was logged.

## Cause

The file was mapped, and each probe of it threw an `InternalError`, which the writer took for a passing failure of storage.

## Fix

Probes read by position. A file that cannot be read is logged and dropped. Its run is asked instead, and from the next root on the filter is kept in the heap.

## Cost

One system call for each probe of a filter that is in a file, where there was none. A writer probes those only for the time before it started. Not measured.

## Tests

`FilterFilesTest.aFileThatCannotBeReadHidesNoValueAndGivesWayToTheHeap`. The check `unreadable_filter_file`.
