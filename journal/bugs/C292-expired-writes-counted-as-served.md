# C292: a writer that served nothing reported its full rate

## Found by

A model that read the fixes of writes. The test below reproduced it, and it was not run on real processes.

## How it showed

A writer whose reads took a minute saved nothing, and told its standby that it served 99 requests a second. A standby compares that rate with better ones to decide whether to take over.

## Cause

The fix of C273 refuses a request that has queued until its caller's deadline. `SlowWriterDetector` counted that as served.

## Fix

It counts as turned away. One that had 250 ms or less does not count at all, so that hasty callers cannot depose a writer. It costs nothing.

## Tests

`ColdWriterTest.thoseDoNotCountAsServed` failed before the fix. `SlowWriterDetectorTest.norCallersWhoGiveItNoTime` was written with it.
