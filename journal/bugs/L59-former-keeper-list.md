# A former group's list of keepers could replace the true one

**Found by** seed 13 of `GrowingClusterTest`, once other fixes had moved its timing. It was not shown on real processes.

**How it showed.** Two founders ran from old images, and then met the rest. From then on no keeper seemed to have any segment that the true group had written meanwhile. By reading, their copies stay on disk.

**Cause.** A keeper that hears of a higher version writes its list forward, one version at a time. It could read from the former group and then swap in the present one, where another list had the same version.

**Fix.** That swap also compares the bytes. It is not on the path of a read or a commit.

**Limit.** By reading, a client may still learn a list that was written forward wholly inside the former group, and then count one copy as safe. `KeeperAdmin.change` and `Balancer.leave` still compare only versions.

**Test.** That seed failed before the fix, and passes. No test forces the race, and the fix has had no independent try.
