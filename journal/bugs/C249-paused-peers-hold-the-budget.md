# C249: paused peers made a sound peer's large reads fail

Found by a model that tried to break the fix of [C188](C188-probes-fetch-large-transactions.md), which caused it.

**How it showed.** Three peers were paused, each amid three reads of a transaction of 16 MB. A fourth peer's read of it failed after 4.8 s.

**Cause.** Their replies held the storage node's budget for 10 s, which is twice a read's time.

**Fix.** When a reply finds no room, a connection whose backlog has not moved for a second is closed.

**Cost.** A caller that pauses for a second while the budget is full loses its connection, and asks again.

**Test.** `UnsentRepliesTest.aPausedCallerMakesWayWellWithinAReadsTime`.
