# W254: a salvage with no journal made an importing database live

**Found by** a model that read the fix of [L49](L49-salvage-of-a-damaged-journal.md). A restore then settled every date up to the present, so the import could not go on.

**Cause.** No transaction shows whether an import has ended, and the salvage guessed that it had.

**Fix.** The [memo](../memo.md) says. With no memo the guess stays, since it allows no backdating.

**Limit.** A node notes the end of an import within about 2 s. If it is lost sooner, and every journal too, the database comes back importing.

**Test.** `SalvageTest.withNoJournalItKeepsTheIdentityTheRevocationsAndAnyImport`.
