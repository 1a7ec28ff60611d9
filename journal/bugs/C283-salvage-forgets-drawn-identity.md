# C283: a salvage with no catalog forgets the database's identity (open)

**Found by** a model that tried to break the fix of [L49](L49-salvage-of-a-damaged-journal.md). Every transaction was saved, but earlier checkpoints and bookmarks were refused.

**Cause.** A database that `init` prepared has an identity of its own, which only the catalog records. The salvage takes the cluster's.

**Fix.** None was tried, for lack of time. Keepers could store the identity beside their segments.

**Test.** `LostFilesTest.aSalvageWithNoJournalKeepsTheIdentity` is expected to fail.
