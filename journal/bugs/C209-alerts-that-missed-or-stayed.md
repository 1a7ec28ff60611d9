# C209: alerts missed two faults, and one stayed on wrongly

Found by models that tested storage, and the monitoring from outside.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A member was cut off for 150 s, with sound health and no alert | Nothing looked at whom it heard, and no alert read health | A voter that hears no quorum for 10 s fails. The gauge `varve_failing` and the alert `VarveNodeFailing` are new |
| `verify` and the gauge passed a zone with every transactor | They looked only at storage | They share the check that `varve zones` had, which covers indexers too |
| `VarveDataInOneZone` stayed on after `varve zones --one-zone` | Keepers used the cluster file as it was at their start | They use the one that is read again |

**Tests.** `RestartTest.aMemberThatIsCutOffFailsItsHealth`, `ZoneCheckTest` and `ZoneTest.theGaugeFollowsTheClusterFile`.

**Cost.** `verify` now fails for a cluster with zones and only one transactor or indexer, as the manual says.
