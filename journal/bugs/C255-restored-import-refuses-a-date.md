# C255: an import that was restored to before a wrong date refused the right one

**Found by** a model that read the code. A test then showed it: with a transaction of 2020 left out, one of 2002 was refused.

**Cause.** `restore --as-of` settled every date up to the first transaction that it left out, as it should for a live database.

**Fix.** An importing database is settled only up to its last restored transaction, as when it is restored to its end.

**Cost.** Dates that the import does not go on to reach are `lost-history`.

**Test.** `BackupTest.anImportThatIsRestoredToBeforeAWrongDateTakesTheRightOne`.
