# W368: a salvage took given-up segments in a cluster that was restored during a recovery

## Found by

A model that read the fix of [W300](W300-salvage-joins-given-up-log.md). It was reproduced only in the simulator.

## How it showed

An indexer took its lease during a recovery that was never finished. That cluster was salvaged and restored, and the new one was recovered in turn. Its salvage then had six transactions that this had given up.

## Cause

The new cluster's jobs inherited the epochs of an era that its lineage lacks. So those from before its own recovery seemed to come after it.

## Fix

In any restored cluster, an unlisted segment counts past a recovery only if its dates are later than those which that lost.

## Cost

If an import went on after such a recovery, and only unlisted segments have it, a salvage ends at the recovery, and says where it ended.

## Tests

The third case of `RecoveryTest.norFromSegmentsThatACurrentFolderHasYetToDelete`, which failed first.
