# C345: a salvage of a restored cluster saved nothing if a segment from before the restore was missing

Found by a model that tested backups.

**How it showed.** `backup --salvage` exited with 1 and "transaction 5 cannot follow transaction 2". It should have saved the log before the gap.

**Cause.** A restore begins the log with one record that follows t = 0 and holds only the last sealed transaction. `JournalRemains` offered it as the successor of any earlier transaction.

**Fix.** It answers `GONE` unless the first transaction that it read is the one asked for.

**Cost.** None. It is not on the path of a read or a commit.

**Test.** `SalvageTest.aRestoredClusterThatLacksASegmentKeepsTheLogBeforeIt` failed first, with "transaction 61 cannot follow transaction 54".
