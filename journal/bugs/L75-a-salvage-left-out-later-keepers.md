# L75: a salvage left out the keepers that no surviving list named

## Found by

A model that tested the operator's tools.

## How it showed

With only two later keepers' folders, in a copy of the directory from before they joined, the salvage ended at t = 0 of 31. It said that the cluster had no such nodes.

## Cause

[L47](L47-salvage-skips-a-folder.md)'s fix kept an unlisted folder only if the log group or the keeper list named it. Both come from journals, and with none they are the founders.

## Fix

A folder counts if it has a journal, or this cluster's memo or a sound segment. The lists had kept out log that a recovery gave up, which each segment's era now does.

## Cost

The journals are read once, where they could be read twice.

## Tests

`OldDirectoryTest.aSalvageTakesFoldersThatNoListNames`, and `salvage_leaves_out_later_keepers.py`.
