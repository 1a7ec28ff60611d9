# Promises that cannot be kept as they were worded

A model compared the pages of 0.5.0's manual with each other and with the brief. Where two differed, the stronger one stands, except in these cases.

## "The same answer forever", across an upgrade

Promise 2 says both that a read reflects exactly the transactions up to t, and that it gives the same answer forever. Once a release has answered a query wrongly, no later one can keep both halves.
Answering old bases with the old engine would keep the second half. It would also keep every wrong answer for good, and [W166](bugs/W166-stale-list-value.md) had no single old answer to keep.
So the first half wins. The facts, checkpoints and exports do not change, and the changelog lists each kind of answer that does.
Two of those are choices: a day is now always a date, which ends a kind of wrong answer, and searches in Turkish and Thai find more.

## The same, under a policy

Withholding exists to hide a fact that was saved by mistake. A read as of the moment before it would show that fact, unless the newest rights decide.
For a claim that moves to another region this is a choice: the old region loses the claim's past, as the manual has said since rights were added.

## "A request that is sent again gets its first answer"

That holds for a saved request. For a refused one it contradicts a promise that every release has made: a refused transaction does not use up its key.
An import that is run again after its cause was mended relies on that. A late copy of a refused call still never commits, which is promise 10.

## "No clock is trusted for any promise"

That holds for the first ten. Promise 11 has an exception: after a large step of most clocks, nothing tells which time is right, so writes wait for an operator. A token's expiry is a time of day, so some clock must judge it. A peer takes the later of its own and the log's, so one slow clock extends no token.

## "Three zones can lose any one and go on writing"

With one of three members gone, a second that restarts cannot tell whether its disk is old. If it is, the lost member may hold the only other copy of an acknowledged write. So writes wait.
They also wait for other storage nodes after every member has restarted, since only those can tell of a [later group](former-groups.md).

## The independent reading

A reader agreed on first answers, expiry and zones. It agreed on upgrades only for answers that were wrong, and on policies only for withholding.
