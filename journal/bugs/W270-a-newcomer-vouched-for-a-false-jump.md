# W270: a member that joined during a false jump of the clock made writes follow it

Found by a model that tested the operator's tools.

**How it showed.** One machine's clock jumped a day ahead. After `member add --log`, writes were dated a day ahead, with no `accept-clock`.

**Cause.** The newcomer had not seen the jump, so it believed the clock. The member that doubted it then took the newcomer's word.

**Fix.** A change of the group is refused if a newcomer's clock is over 3 s ahead of every member's.

**Cost.** Members whose clocks are all slow must be set before the group grows.

**Limit.** A member that is started on an empty disk during a jump has not seen it either: see [W283](W283-an-emptied-member-vouched-for-a-false-jump.md).

**Test.** `GroupChangeTest.aNewcomerWhoseClockIsAheadOfEveryMembersJoinsOnlyOnceItIsSet`, which was written with the fix. The first case then held on the real programs, in one run.
