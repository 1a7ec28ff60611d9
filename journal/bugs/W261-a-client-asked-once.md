# W261: a former group's client kept its history if the founder was down or had not heard

Admitted as a limit of [W244](W244-a-peer-kept-a-former-groups-history.md). Seed 1,000,034 of the simulation also left an indexer with such a history.

**Cause.** The client asked only the earlier members, once, and went on after a second. One that had not heard of the later group vouched for the former. Votes, and the answers of members that were catching up, did not count as belief at all. Seed 1,000,032 showed that last part, after a first fix.

**Fix.** It asks the present members too, and again, until one can deny that its group was a former one. If those that answer cannot, it starts afresh. A member that has not heard of the change gives no verdict.

**Cost.** A client that missed a change whose time was not recorded, and reaches none of the earlier members, starts afresh needlessly.

**Test.** `FormerGroupTest.theirPeerStartsAfreshThoughTheFounderIsDownOrHasNotHeard`, which fails without the fix. It was not tried on the real programs.
