# C283: a salvage with no catalog forgot the database's identity

**Found by** a model that tried to break the fix of [L49](L49-salvage-of-a-damaged-journal.md). Every transaction was saved, but earlier checkpoints and bookmarks were refused.

**Cause.** A database that `init` prepared has an identity of its own, which only the catalog recorded. The salvage took the cluster's, and forgot earlier forks too.

**Fix.** Each storage node keeps the identity and its lineage in its [memo](../memo.md). A folder that only 0.5.0 has used has none, and no drawn identity either.

The rerun showed that `restore` failed while printing the lost dates, if a salvage had saved no transaction at all. That is mended too.

**Test.** `SalvageTest.withNoJournalItKeepsTheIdentityTheRevocationsAndAnyImport` replaces the pinned test. The finder's script now holds.
