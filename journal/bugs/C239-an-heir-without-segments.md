# C239: an heir was given no segments

Found by a model that tested the operator's tools.

**How it showed.** A `member remove` was interrupted, and its drain ended by itself. `member replace` then exited with 0, and left two keepers for good.

**Cause.** The heir became a keeper only if the old node still was one.

**Fix.** It does if the old node founded the cluster as a keeper, or an earlier command noted that it was one.

**Test.** `MembersTest.anHeirKeepsSegmentsThoughItsForerunnerHasDrained`.

**Cost.** One more setting in the operator's directory.
