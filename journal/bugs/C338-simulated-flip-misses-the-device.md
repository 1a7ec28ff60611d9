# C338: a byte that the simulation flipped before its sync never reached the device

Found by the simulation, and traced by a model that read its failed seeds. It is a fault of the simulated disk, and no shipped code changes.

## How it showed

In seed 6219 of 10,000 at 94398690, two segments on one keeper still differed from their other copies after 30 s, at bytes 85 and 1,427. The scrub had mended the other damaged files.

## Cause

The keeper's disk was slow, and the two files were repairs that had been written and not yet synced when their bytes were flipped.
`SimFile` flipped the cached byte, and later gave the device a private copy of the write. So the device was sound and the cache was damaged for ever.
The scrub reads past the cache, as it must, and found nothing. The check of a calm looks at the cached bytes.

## Fix

The flip now goes to the device with the write that it lies in, as a damaged dirty page would. The fault is stronger than before, and the check is the same.

## What was weighed

- The scrub could read the cache too. But a damaged cache loses nothing: a read checks each block, and has a copy that fails mended.
- The check could look at the device alone. The fault would then go on doing nothing in this case.

## Test

`SimWorldTest.aByteThatIsFlippedBeforeItsSyncReachesTheDeviceFlipped` failed before the fix. Seed 6219 passes with this change alone.
