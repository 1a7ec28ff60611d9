# C33: a hung disk under the writer's files stopped all writes

## Found by

A model that tested disks.

## How it showed

With its data directory frozen, the writer adopted no more roots, and refused every write once 160 MiB were unindexed.

## Cause

A new root waited for the file of each new filter, with no time limit.

## Fix

It waits two seconds at most, and logs a warning. Until the file is there, the run is asked.

## Cost

None while the disk works. While it hangs, look-ups of new unique values read storage, and one thread waits for each new filter. `/health` does not report the disk.

## Tests

`FilterFilesTest.aRootDoesNotWaitForADiskThatHangs`. The check `hung_transactor_disk`.
