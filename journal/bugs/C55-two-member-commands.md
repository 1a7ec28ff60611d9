# C55: of two `member remove` at once, the second put back the first one's node

## Found by

A model that tested the operator's tools.

## How it showed

Both said "has left", and one of the nodes was still a member.

## Cause

The new list was built from one group and applied to a later one.

## Fix

The command gives `GroupAdmin.change` only who leaves and who joins, which is applied to the group that a quorum has and that the change replaces. Whether a node is a member is read from a quorum too, and again before it is retired.

## Cost

Of two changes at once, one may be refused, and is run again.

## Tests

`GroupChangeTest.anEditPutsBackNobodyWhomAnotherIsTakingOut`. The check `two_member_commands`.
