# L76: a salvage never opened a replaced node's folder

## Found by

A model that tested the operator's tools.

## How it showed

That folder was the only one left, and had 31 transactions. The salvage ended at t = 0, and said that the folder had lost its log.

## Cause

It opened the current nodes' folders and those that the cluster file lacks. A retired node is neither.

## Fix

It opens every storage folder of the directory. If no present member has a journal, it follows what those who have left knew to be committed.

Beside a present member's journal, that of a node which has left is still not followed: it may be an old image's, and no tree would check the join. If it goes on past the salvage's end, the command now says so, and how to read it.

## Cost

None.

## Tests

`OldDirectoryTest.aSalvageTakesFoldersThatNoListNames`, and `salvage_ignores_a_replaced_node.py`.
