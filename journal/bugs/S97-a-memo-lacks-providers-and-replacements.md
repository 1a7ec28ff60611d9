# S97: a salvage with no journal forgot providers' names and replaced certificates

Found by a model that read the [memo](../memo.md).

**How it showed.** The salvaged backup had every revocation, but neither of those lists. By reading, a provider could then be set under another name, which frees its revoked people as in [S57](S57-revoked-person-after-restore.md). An old copy of the directory could also miss a replacement, as in [S21](S21-revoke-replaced-from-copy.md).

**Cause.** Both were only in refs.

**Fix.** Version 2 of the memo holds both, as a backup does, and a salvage merges those of its folders. They only grow. Providers come from the list that the node has accepted, which keeps unsigned ones out. Version 1 is still read.

**Cost.** Each storage node peeks at one more ref every 2 s, so a change in the last seconds before the loss may be missed. It is not on the path of a read or a commit.

**Tests.** `SalvageTest.withNoJournalItKeepsProvidersNamesAndReplacedCertificates` failed without the fix, and `withAJournalItKeepsThem` is its control. `aMemoOfTheFirstFormatIsRead` has bytes that the earlier code wrote.

**A lead that no longer holds.** A memo was said never to forget the end of an import. Since [W281](W281-salvage-ignores-the-memos-fork.md) it does so when a recovery changes the identity.

**A lead that was disproved.** A memo can learn of a replacement 2 s after the revocation, but not after the command has confirmed it.
`credentials --replace` and `token sync` publish the replacement, and then wait 3 s for nodes that did not answer. A storage node looks every 2 s, and saves within 250 ms.
On the real programs, a copy of the memo that was taken as the command returned had the new serial number, in one run. A node that is stalled for that long can still lag.
