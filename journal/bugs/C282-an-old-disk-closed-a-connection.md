# C282: one member's old disk closed a sound Java connection

Found by a model that tried the fix of [L42](L42-an-old-host-outranked-the-majority.md), which caused it. No release had it.

**How it showed.** An application was paused through a change of the group, and a member then started on an old disk. The connection closed as after a recovery.

**Cause.** The member said that it had run apart, though it had not voted on that disk.

**Fix.** It says so only if it has voted. A change also records when it ended, and a client that last believed its group before then is told to go on.

**Limit.** If the command died before it recorded that, a client that was cut off through both the change and a restart of all its members still starts afresh.

**Test.** `FormerGroupTest.aPeerThatMerelyMissedAChangeGoesOn`.
