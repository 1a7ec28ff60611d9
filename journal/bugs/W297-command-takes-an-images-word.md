# W297: a command took the word of a founder that ran from an old image

**Found by** a model that tested storage on real processes, before the last fix of [L59](L59-former-keeper-list.md). 0.5.0 has it too.

**How it showed.** One storage node had grown to three. The founder ran from an image of before that, cut off only from the other two.
`verify` called a sound database corrupt, `can-lose` said that no keeper had a segment, and `member list` showed the founder as the whole group.

**Cause.** A new process knows only the founding group, and took its first answer. Only votes and glances asked whether the group had grown.

**Fix.** Before a process takes its first answer from the log, or reports its state, it looks once for a later group: `GroupView.lookBeyond`. If it finds one, the founder's answer is refused as any former group's is, and the present members are asked.
It is in `Search`, so it covers reads of the log, peeks and glances alike. It also fixes [C341](C341-starting-afresh-beside-an-image.md).

**Rejected, by reasoning.**

- Having `peek` check as `glance` does. That comes after the answer has been believed, so the node would still start afresh. It would also make peeks fail where they work today.
- Having a read that learns a newer list ask its keepers. It fails with `unavailable`, which is true and can be retried, and a command now begins with the right list.

**Cost.** A process makes the look once. It sends nothing if every storage node of the cluster file is a founder or a member, and otherwise one call to the member that answered.
If that member is not in touch with a quorum, runs 0.5.0 or does not know the other nodes, they are asked. Silent ones can then delay the first answer by 2 s, or by 4 s if the member falls silent too.
A read of the log that finds nothing new counts as such an answer. Later reads pay one test of a flag, and commits nothing. No format changes.

**The rest, fixed later.** A process that reached none of the later members within 2 s still read the image's refs, log and status. The look now fails, and is made again, if the member that answered has never heard of the silent nodes.
Votes and glances already refused then, so no node that could serve loses anything. `FirstAnswerTest.aCommandThatReachesOnlyTheImageFailsUntilItReachesMore` failed first.

**Tests.** `FirstAnswerTest.aCommandTakesNoRefFromTheImage` and `theStatusIsThatOfThePresentGroup`, and `FormerKeeperTest.aCommandThatStartsCallsNothingLostThatTheImageLacks`, failed first. The last two of `FirstAnswerTest` are controls for the cost.
With the fix, the case on real processes called no segment lost, in one run. `member list` was not run there.
