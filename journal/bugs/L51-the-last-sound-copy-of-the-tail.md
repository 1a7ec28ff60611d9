# L51: `can-lose` gave up the only sound copy of the unsealed log

Found by a model that tested the operator's tools.

**How it showed.** No indexer ran, and one bit of a transaction was flipped on two members. `can-lose` let the third be wiped.

**Cause.** It read other copies of segments, but asked members only what they had committed.

**Fix.** A quorum of those that stay must read their journals from their devices. A change of the group that drops a member had the same gap, and now needs one sound journal among those that stay.

**Cost.** Both take as long as reading the tail.

**Test.** `RedundancyCheckTest.theOnlySoundCopyOfTheTailStays`.
