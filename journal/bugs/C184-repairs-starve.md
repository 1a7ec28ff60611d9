# C184: repairs time out while reads saturate the keepers

## Found by

Seed 402340 of the simulation, at eeb1fb5e. It passes at 74a0df67, but any change gives a seed another course, so that does not show which release brought it.

## How it shows

A keeper was cut off for 3 s. For the next 30 s its repairs timed out, and `can-lose` rightly kept saying no. Commits took up to 17 s. No other invariant broke before the run stopped.

## Cause

The seed draws one reading thread for each keeper, a directory cache of 2,000 bytes, no caches to speak of in the writer, and a flush for every transaction.
The two sound keepers each loaded a segment's directory about 440,000 times, for 470,000 ranges. Their reads timed out for repairs as for everybody else.
Merges failed too, which left 29 runs, and so kept each read dear. This is from the nodes' counters and logs.

## Fix

A keeper started a scan only while no short read waited. Scans, which repairs and merges are, now get every fourth turn.

## Cost

On a saturated keeper, short reads that miss the page cache give up to a quarter of its turns and threads.

## Test

`RepairTest.aKeeperIsRefilledWhileShortReadsSaturateTheOthers` scripts those settings. With the fix taken out, it failed on each of its three seeds. The seed still runs in `SeedsTest`, but proves little, since every change gives it another course.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
