# C259: `can-lose --zone` counted on a member in that zone

Found by a model that tested the operator's tools.

**How it showed.** From a copy of the directory that lacked a new member, it said yes to that member's zone. Writes stopped without it.

**Cause.** The zone's nodes came from the file, and the members and keepers from the cluster.

**Fix.** It says no if the file lacks a member or a keeper.

**Test.** `RedundancyCheckTest.aFileThatLacksAMemberCannotSayWhatAZoneHolds`.
