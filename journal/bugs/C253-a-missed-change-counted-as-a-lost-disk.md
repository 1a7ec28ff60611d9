# C253: a member that had missed a change of members counted as a lost disk

Found by a model that tried to break the first fix of [L42](L42-an-old-host-outranked-the-majority.md), which caused it. No release had it.

**Cause.** The member set its sound journal aside. With one disk of three really lost, that made a majority, and writes waited for `recover`.

**Fix.** That fix was undone. The [second](../former-groups.md#when-a-former-group-has-run) avoids this.

**Test.** `testing/checks/missed_change_counts_as_lost_disk.py`. It showed the bug in only one run of three, so a pass proves little.
