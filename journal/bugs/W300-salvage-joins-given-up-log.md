# W300: a salvage joined log that a recovery had given up to the recovered history

Found by a model that tested backups. These are the cases that the fixes of [W281](W281-salvage-ignores-the-memos-fork.md) and [L60](L60-salvage-takes-what-a-recovery-gave-up.md) missed.

**How it showed.** Each salvage exited with 0, and `verify` called it sound.

1. With one member's journal from before a recovery and another from after, it had the recovered transactions 4 to 6, and then the given-up 7 to 12.
2. The same, with an old journal beside a current keeper.
3. With only current folders, which had yet to delete the given-up segments, it took those.

**Cause.** The earlier fixes judged a whole folder, or all journals at once, by the newest thing that anyone had heard. A folder can hold log of two eras, and a keeper knows the newest group without having its log.

**Fix.** Each journal and each segment is judged by the era in which it was written, and counts only up to where the database left that era (`Descent`). This replaces the limit by each folder's memo.

- A journal's era is that of its own group. One that is older than another is set aside, with its refs, and fills in last, up to the fork.
- A segment's era is in its job's epoch. Epochs carry on through a restore, so after the restore of a recovered database they may not show it. Then only a date after those that the recovery lost lets a segment count.
- If some log is of a later era than any catalog or memo, the fork is unknown. The salvage refuses, unless the tree in a segment of that era vouches for the earlier segments that it took.
- If only a group is of a later era, the salvage is the earlier database's own history under that identity, and says so.

**Cost.** No format changes, and it is not on the path of a read or a commit. By reading, it may end earlier than it need in three cases, and says where it ended:

- A recovered database's journal has no readable state, so it counts as one of the first era.
- An import went on after a recovery, in a cluster that was restored from a recovered one, and only unlisted segments have it.
- A cluster was restored from a recovered one, and no folder has a catalog or a memo. Its segments then seem later than its journals, which are left out.

**Left, by reading.** A cluster that was restored from the backup of an unfinished recovery may inherit epochs that its lineage does not show. After a recovery of its own, its given-up segments would then seem current.

**Without `--salvage`.** A backup of stopped folders still reads journals of different eras together. In one simulated try of the first case it failed, with "no storage node that answers has transaction 13".

**Tests.** In `audit`'s `RecoveryTest`, these failed first: `norFromAnOldJournalBesideACurrentOne` (when unsealed), `norFromAnOldJournalBesideAKeeperThatKnowsTheNewGroup`, `norFromSegmentsThatACurrentFolderHasYetToDelete` (both forms) and `aSalvageThatCannotFindTheForkRefusesUnlessLaterSegmentsVouchForTheLog`.
