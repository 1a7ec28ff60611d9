# C244: after a power cut, members waited for two keepers of one zone

Found by a model that tried the fix of [L31](L31-founders-outvote-a-grown-group.md), which had caused it. No release has it.

**How it showed.** All storage restarted but for two keepers of one zone, and no member voted.

**Cause.** The members could do without one node, while the promises allow a whole zone to be down.

**Fix.** They count zones. No zone holds a majority of a later group, so one of its sound members is in another.

**Limit.** Two nodes that are down in different zones, or in a cluster without zones, still hold up such a restart. That includes nodes that were listed and never started or removed.

**Test.** `FormerGroupTest.threeMembersRestartWithoutTheKeepersOfOneZone`.

**Cost.** None.
