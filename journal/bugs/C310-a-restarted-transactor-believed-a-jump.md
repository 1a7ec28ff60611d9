# C310: a transactor that restarted during a large false jump could not write

Found by a model that tested the operator's tools.

**Cause.** It keeps no doubt on its disk, and took the members' time only if its lead was under five minutes. They refused its dates.

**Fix.** It also takes their time while a member doubts a large jump that is under five minutes old.

**Cost.** One call, `clock.doubts`. If the jump was true, writes can be dated by the timers for up to ten minutes, and not five.

**Test.** `ClockWatchTest.afterALargeOneItDoesSoOnlyIfAMemberHasSeenTheStep`, which was written with the fix. The first case then held on the real programs, in one run.
