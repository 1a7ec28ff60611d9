# S6: a storage node that restarted served a revoked certificate

## Found by

A model that tested the guards.

## How it showed

In a plain restart one or two calls were answered, and hundreds while the other members were paused, though the node's own disk had the revocation. The same guard admitted calls that delete segments.

## Cause

Until the group had given the list, any call by any storage certificate was let through, and a member learned even its own list over the network.

## Fix

A member applies the revocations on its own disk before its log answers. Until the list is reliable, storage may make only the calls that form the group, none of which votes or deletes.

## Cost

A storage node that has just started refuses other nodes' repairs until the group has answered. A member whose disk predates a revocation still lets that certificate poll it and copy its log in that time, since it cannot know.

## Tests

`TlsNetworkTest.aNodeOnlyHelpsTheGroupToFormUntilItKnowsWhoIsRevoked` and `AccessWatchTest.aMemberThatStartsAloneRefusesWhatItsOwnDiskHasAsRevoked`. The check `revoked_storage`.
