# C336: after a recovery, a few refusals were merged into thousands of segments

Found by the simulation, and traced by a model that read its failed seeds. Not on the path of a read or a commit.

## How it showed

In seeds 119, 8314 and 8755 of 10,000 at 94398690, `segments_misplaced` was not 0 on all keepers at once for 30 s, so the operator had no word that a node may go.
Each had been through `recover --without`. The metric was right: 100 to 170 new segments arrived each second, all of one table of refusals. In 8314 that table was planned with 262,144 parts.

## Cause

After a recovery the writer lists the tables that it finds on the keepers, and takes each part to be full.
It counted 131,072 keys to a part, which is the default, while its merges used the setting `keysPerPart`. The simulation sets that to 8 in half of its seeds, so a merge had 16,384 times too many parts.

A node that runs with the default was never affected, and no option changes it.

## Fix

`KeyTable.found` takes the same setting as `KeyTable.plan`. No stored format changes.

## What was guessed wrongly

That `can-lose` or the repair of a wiped disk was stuck, and then that the metric should leave out segments that have just arrived. Listing the files on a disk by job showed the one table.

## Test

`RefusalsTest.tablesThatARecoveryFindsAreMergedIntoNoMorePartsThanTheirKeysNeed`. Before the fix, four keys had become 1,974 segments after 30 s.
The three seeds pass with this change alone.
