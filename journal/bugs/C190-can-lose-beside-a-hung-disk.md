# C190: `can-lose` said yes beside a member whose disk hung

Found by a model that tested storage.

**How it showed.** One member's disk was frozen for 40 s. Its health was `ok`, `member list` showed it voting, and `can-lose` let another member go. Writes then stopped.

**Cause.** All three answers came from memory.

**Fix.** `can-lose` has each storage node that stays sync a write, and each member answer from its journal (`CommitCheck`). Health and `member list` show a sync that has taken 4 s. A change of members counts only those that answer from their journals. See [fitness](../fitness.md).

**Test.** `CommitCheckTest.besideADiskThatHasJustHungOnlyItsOwnNodeMayGo`.

**Cost.** Each storage node syncs one byte every 2 s, in a new file named `probe`.
