# C258: `can-lose` counted on a transactor whose dates the members would refuse

Found by a model that tested the operator's tools.

**How it showed.** The standby's clock had been 30 s fast since its start. `can-lose` let the writer go, and writes stopped. So they did when `member remove` left two members, one with a slow clock.

**Cause.** No check compared clocks.

**Fix.** `can-lose` counts a transactor only if a quorum of the members that stay would take its dates. A change of the group is refused if it would put the group's clock back by over 2 s.
Since [W237](W237-small-steps-of-the-clocks.md), a transactor that starts up to five minutes ahead also takes the members' time at first, and fails its health.

**Limit.** Health says nothing of a transactor that started further ahead.

**Test.** `CommitCheckTest.aTransactorWhoseDatesTheMembersThatStayWouldRefuseIsNotCountedOn`.
