# C242: a writer did not count the votes that ended a change of members

Found by `GroupChangeTest.aWriterCarriesOnWhileEveryMemberIsReplaced`, once the fix of [C205](C205-a-newcomer-waited-for-a-lost-member.md) had shifted its timing.

**How it showed.** Every new member held an append, yet the writer gave up on it after 4 s. By reading, any later append would have ended the wait.

**Cause.** The votes named the new group, and were counted against the one before. By the next tick the writer had the new group and saw nothing to send again, so it never counted them.

**Fix.** It takes up the newest group before it counts.

**Test.** That one, unchanged.

**Cost.** One comparison for each vote.
