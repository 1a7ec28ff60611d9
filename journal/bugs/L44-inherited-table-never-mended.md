# L44: a damaged table that a backup had inherited stopped every restore

**Found by** a model that tried to break the fix of [S75](S75-salvage-undoes-backup.md). After a `recover`, it deleted a damaged table of refused keys and backed up again, as the manual says. That exited with 0, and the restore failed.

**Cause.** That fix lists the earlier tables in every later manifest, and nothing checked them.

**Fix.** Each backup reads them. The cluster may not have such a table, so one that is lost is dropped, with a warning.

**Cost.** Those tables are read at each update.

**Test.** `LostFilesTest.aSalvageTakesNoRefusalOrRevocationFromAnEarlierBackup`.
