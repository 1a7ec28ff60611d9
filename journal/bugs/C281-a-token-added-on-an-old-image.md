# C281: a change of the access list on an old image stops service
Status: open

Found by a model that tried the fix of [L42](L42-an-old-host-outranked-the-majority.md).

**How it shows.** One `token add` runs against the former group. Once the majority is back, nodes wait for a version of the access list that it never had. Stopping every process at once mended it in one run.

**Cause.** The version that a node has heard of only rises, and goes with every reply.

**Remedy, not tried.** Count the generation in that version, as recoveries are counted, so that the present group's outranks it. Nodes of 0.5.0 could never hold such a version, so it must wait for the end of a rolling upgrade. The old member must also drop the list that it holds.

**Test.** `FormerGroupTest.theirChangeOfTheAccessListHoldsNobodyUp`, which is expected to fail.
