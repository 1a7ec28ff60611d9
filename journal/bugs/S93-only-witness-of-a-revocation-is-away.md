# A revocation is undone while the only member that remembers it is away

## Found by

A model that read the fix of [S43](S43-committed-forged-access-list.md). The fixer reproduced it in the simulator.

## How it showed

Of three members, one was rewritten to forget a revocation, one had missed it, and the third was cut off. A new peer did not know of it, and still did not after the third had returned.

## Cause

The first two are a quorum. `Recall` asked once for each version of the list, so it never asked the third again.

## Fix

In part. A node now goes on asking each member that has not answered, without waiting for it. So the revocation holds again once the node reaches that member.

Until then it does not. The two members hold the same bytes as in a cluster that revoked nothing, so only waiting could mend that:

- If a node waited for every member, none could start while one was down.
- If `token revoke` waited for every member's memo, it could not succeed while one was down. The revocation would be no safer meanwhile.

No other choice of quorums helps. A revocation that q of three members have confirmed, and a start that hears r of them, share q + r - 3 members.
One of those may be the rewritten one, so two are needed, and then q or r is 3. A signature does not help either, since the earlier list was signed too.

Waiting for every member was run. The expected failure then passed, but in `aListThatDropsARevocationLetsNobodyBackIn` and `aKeeperDoesNotTakeOneMembersWord`, which have one member down, a node still accepted no token after ten minutes.

## Cost

While a member has been silent since a node started or the list changed, that node calls it about once a second, one call at a time. No read or commit waits for that.

## Tests

`AccessWatchTest.aMemberThatWasAwayIsAskedWhenItReturns` failed before the fix. `aRewrittenDiskAndAMemberThatMissedTheRevocationAreNotBelieved` is expected to fail.
