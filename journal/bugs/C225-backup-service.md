# C225: the backup service failed without an alert, gave up in an outage, and fought its successor

**Found by** a model that tested the operator's tools, and by one that ran it under Prometheus and the unit's rules for restarts.

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| A backup that kept exiting raised no alert | Each missed scrape began the rule's two minutes again, and one that stayed down had no series | The rule takes the last sample of two minutes. `VarveBackupGone` fires when there is none | `testing/alerts` |
| `--follow` exited if it started in an outage | Only the steps after its start were tried again | The start is too | `BackupStoreTest.followingBeginsOnceTheClusterAndTheStoreAreBack` |
| Two services took one place from each other up to nine times a minute | The unit restarts after any exit | A follower that is taken over exits with 4, after which the unit leaves it down | The same |

**Cost.** After a backup by hand to the service's place, the service must be started again. `VarveBackupGone` says so.
