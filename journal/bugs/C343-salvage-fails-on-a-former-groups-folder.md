# C343: a salvage failed on a member's folder from before a change of members

Found by the model that fixed [W300](W300-salvage-joins-given-up-log.md), by reading.

**How it showed.** In the simulation, a salvage with one current folder and one from before a change of members threw a `NullPointerException`.

**Cause.** A former group's journal is left out if a later one is there, and has then lost nothing. So it was still asked for its tail.

**Fix.** A journal that is left out has no tail. It costs nothing, and is not on the path of a read or a commit.

**Test.** `SalvageTest.aFolderFromBeforeAChangeOfMembersDoesNotStopIt`, in `audit`, failed first.
