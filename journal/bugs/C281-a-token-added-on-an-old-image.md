# C281: a change of the access list on an old image stops service

Found by a model that tried the fix of [L42](L42-an-old-host-outranked-the-majority.md).

**How it shows.** One `token add` runs against the former group. Once the majority is back, nodes wait for a version of the access list that it never had. Stopping every process at once mended it in one run.

**Cause.** The version that a node has heard of only rises, and goes with every reply.

**Fix.** A node that lacks a version asks every member. If a quorum of voters, with nothing unsettled, has no such version, this group never committed it. The node then numbers the present list on from there, so the next true change still outranks all that anybody holds.

**Rejected, by reasoning.** Counting the generation in the version: nodes of 0.5.0 could never hold it. Only ceasing to wait: the next revocation would get a number that nodes already hold.

**Cost.** One more call to each member when a fetch takes over 50 ms. After this fault, every start of a process takes that long more. A node of 0.5.0 still waits.

**Tests.** `FormerGroupTest.theirChangeOfTheAccessListHoldsNobodyUp` failed before, and the test after it was added. The first case held on the real programs, in one run.
