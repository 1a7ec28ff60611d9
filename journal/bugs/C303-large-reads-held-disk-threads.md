# C303: reads that waited for room held a keeper's disk threads

The second fix of C188 caused it.

## Found by

A model that read that fix.

## How it showed

In the simulation, a keeper's room for large replies was full, and some scans asked for a large block. A scan of small blocks then waited too. It was not tried on real processes.

## Cause

`BlockServer` waited for room on a disk thread, for up to 2 s. Scans have a quarter of those threads.

## Fix

The message gives its thread back, and is queued again once it has room or has been refused.

## Cost

A read of a block of 2 MiB or more queues twice.

## Test

`ReadTest.readsThatWaitForRoomHoldNoDiskThread` failed before the fix.
