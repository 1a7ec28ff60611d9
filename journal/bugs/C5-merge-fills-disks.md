# C5: a merge filled every disk, and writes stopped for good

## Found by

A model that tested storage.

## How it showed

With no fault, a merge that lacked room took the last byte of all three disks. In a second form, disks that were full of replaced runs stayed full after the indexers restarted.

## Cause

Segments could take the log's room. A failed job died only by a commit, which needs the log, and then got the whole grace. Only a term collected, and a term begins with a commit.

## Fix

Keepers refuse segments below a reserve. A job that was never published is deleted as soon as it is dead, and a failed merge rests for ever longer, so that flushes
have the room. Any indexer deletes the dead runs of a catalog that has stood still for 10 s, which takes no term and no quorum.

## Cost

Up to 256 MiB of each disk. A merge is still tried without knowing that it has room. Without a quorum, readers of an old root get 10 s of grace and not five minutes.

## Tests

`GarbageTest`, `PutTest.aKeeperLeavesRoomForTheLog`. The checks `merge_fills_disks` and `full_of_garbage`.
