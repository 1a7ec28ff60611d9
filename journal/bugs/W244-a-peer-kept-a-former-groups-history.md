# W244: a peer kept a former group's history once the old member had its true disk back

Found by a model that tried the fix of [L42](L42-an-old-host-outranked-the-majority.md), which missed it.

**Cause.** A client started afresh only if a member said that it had run apart, and only that one process knew.

**Fix.** It also starts afresh if every member of the group that it believed has since started in a later generation, or empty.

**Missed.** The client asked once, and only those members: see [W261](W261-a-client-asked-once.md).

**Cost.** See [C282](C282-an-old-disk-closed-a-connection.md).

**Test.** `FormerGroupTest.theirPeerStartsAfreshWhateverTheFounderThenRunsOn`.
