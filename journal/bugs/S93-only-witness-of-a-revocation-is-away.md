# A revocation is undone while the only member that remembers it is away

**It is open,** and no fix keeps both of the promises that are [shown to conflict](#why-no-fix-is-possible).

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

## Why no fix is possible

The manual promises that a cluster starts, and that `token revoke` succeeds, while one member of three is down. Take two runs in which every process is then restarted:

1. Nothing is revoked. The third member is down at the restart, and a peer must accept the token.
2. The token is revoked while the second member is down. Then the third is down at the restart, and the first one's disk is rewritten to be that of run 1.

Peers and transactors need no disk, and the operator's directory is on no node. So every byte that a running process can read is the same in both runs, whatever protocol wrote them, and the peer accepts the token in run 2.

More witnesses, such as keepers that are no members, would help only clusters that have them. With five members, a revocation that four have confirmed and a start that hears three share two. That too gives up a promise: to revoke with two members down.
What remains is state that the rewriter cannot put back, such as a counter in hardware or a service outside the cluster.

## Cost

While a member has been silent since a node started or the list changed, that node calls it about once a second, one call at a time. No read or commit waits for that.

## Tests

`AccessWatchTest.aMemberThatWasAwayIsAskedWhenItReturns` failed before the fix. `aRewrittenDiskAndAMemberThatMissedTheRevocationAreNotBelieved` is expected to fail.
