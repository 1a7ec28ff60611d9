# S97: a salvage with no journal forgets providers' names and replaced certificates

Found by a model that read the [memo](../memo.md). **It is open.**

**How it shows.** The salvaged backup has every revocation, but neither of those lists. By reading, a provider can then be set under another name, which frees its revoked people as in [S57](S57-revoked-person-after-restore.md). An old copy of the directory can also miss a replacement, as in [S21](S21-revoke-replaced-from-copy.md).

**Cause.** Both are only in refs.

**Not attempted, for lack of time.** The memo could hold both lists. It would need to keep unsigned providers out.

**Tests.** `SalvageTest.withNoJournalItKeepsProvidersNamesAndReplacedCertificates` is expected to fail, and `withAJournalItKeepsThem` is its control.

**A lead that no longer holds.** A memo was said never to forget the end of an import. Since [W281](W281-salvage-ignores-the-memos-fork.md) it does so when a recovery changes the identity.
