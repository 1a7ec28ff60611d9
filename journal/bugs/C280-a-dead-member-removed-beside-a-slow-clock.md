# C280: removing a dead member beside a slow clock stopped writes

Found by a model that tried the fix of [C258](C258-can-lose-beside-a-wrong-clock.md), which missed it.

**Cause.** The check took the group's time from the members that answered, while the members carry a dead one's time forward.

**Fix.** It also counts the log's last date, as far as any member's clock has reached it.

**Test.** `CommitCheckTest.aDeadMemberIsNotRemovedBesideASlowClock`.
