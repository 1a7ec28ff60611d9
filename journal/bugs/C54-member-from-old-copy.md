# C54: from an older copy of the folder, a newcomer got a member's name

## Found by

A model that tested the operator's tools.

## How it showed

`member replace` shrank the group and `member add` added nobody. Both exited 0, and started a second node under a name in use.

## Cause

The next free name came from the folder alone.

## Fix

Both commands read the members and keepers from a quorum first, and refuse a folder that does not list them all.

## Cost

They need a quorum before they list a new node.

## Tests

`CommandsTest.replacesALostStorageNode`. The check `member_from_old_copy`.
