# A keeper took one member's word on revocations

## Found by

A model that read the fix of [S43](S43-committed-forged-access-list.md). The fixer reproduced it in the simulator.

## How it showed

A storage node outside the log group reached only a rewritten member, which had yet to hear from the others. It started to serve without knowing of a revocation.

## Cause

One answer was enough for any node but a member, since a member serves nobody until it has heard from a quorum. But it does serve storage nodes, so that the group can form.

## Fix

Every storage node needs the answers of a quorum.

## Cost

A keeper that starts while it reaches only a minority of the members serves nothing until it reaches more. It is on the path of no other read or commit.

## Tests

`AccessWatchTest.aKeeperDoesNotTakeOneMembersWord`, which failed before the fix.
