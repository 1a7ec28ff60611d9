# L49: `--salvage` lost sound transactions for one bad bit in a journal

**Found by** a model that tested the operator's tools.

**Cause.** A salvage read a journal as a starting member does, which drops all that it cannot link, since others will supply it.

| Damage | Before | Now |
| --- | --- | --- |
| A record that is sealed too | All later records were dropped | `JournalRemains` gives each sound record that is known to be committed, by its epoch's commit mark or a later record's hash |
| The newest catalog, or another ref | Nothing was saved, or the ref was absent | The last committed value that can be read is taken |
| No journal, or a sector that cannot be read | Nothing was saved | The rest is read, and the sealed log is followed with no catalog |

After a recovery only the last epoch's mark counts, since the journal may still have records that the recovery lost.

**Limit.** Only the catalog and the [memo](../memo.md) record earlier forks. If the one that is found lacks any, their lost dates are forgotten. The command says which identity it took.

**Cost.** A salvage reads each journal once more.

**Test.** `LostFilesTest.aBadByteInASurvivorsJournalCostsOnlyATransactionThatItAloneHad` and `journalsThatAreDamagedInDifferentPlacesMakeOneLog`. `SalvageTest` has the unreadable sector.
