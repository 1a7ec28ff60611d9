# C43: `member replace` with a member's name shrank the group

## Found by

A model that tested the operator's tools.

## How it showed

`member replace storage-2 --name storage-4`, with storage-4 a member already, exited 0 and left two nodes.

## Cause

Any listed name was taken as the heir, so that the command could be run again.

## Fix

The command asks the cluster, and refuses an heir that is a log member or a keeper, unless `settings.properties` records it as the heir of this very node.

## Cost

A replacement that an earlier release or another copy of the folder cut short is finished with `member remove`, as the refusal says.

## Tests

`CommandsTest.replacesALostStorageNode`. The check `replace_by_member`.
