# C205: losing one member as a replacement began stopped writes

Found by a model that tested storage.

**How it showed.** One of three members was killed just as another was being replaced. A majority of both lists was up, but the newcomer did not vote until the killed one returned.

**Cause.** The newcomer was held to the rule for a restart, as if it might have forgotten a vote.

**Fix.** The command notes the newcomer's incarnation, reads that no change has been agreed, and tells it so. That incarnation has had no earlier vote, and counts as a voter in its own rule. A restart ends this, so the rule for restarts is unchanged.

**Test.** `GroupChangeTest.writesOutlastAMemberThatIsLostJustAsAnotherIsReplaced`.

**Cost.** One new call, `log.welcome`. A newcomer of 0.5.0 waits as before.

**The script that found it** kills a member as soon as a journal names the newcomer. Since [L30](L30-a-founder-with-an-old-cluster-file.md), the command recorded that name before it started the node, so the kill came before any change, and the script ended for want of the node's log.
Clients of three or more members wait for no single unknown node. So a newcomer on this machine is now recorded first only where they would wait, and otherwise only if it fails to start.
