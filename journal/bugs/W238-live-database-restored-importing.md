# W238: a live database was restored as importing

**Found by** a model that tested the operator's tools. The first backup after an import was killed once it had stored the log. The restored database then dated new writes before the restore.

**Cause.** Since the fix of [L37](L37-restore-ends-early.md), log counts as soon as it is stored. That the import had ended came after it, with the manifest, as refusals did in [W222](W222-log-before-its-refusals.md).

**Fix.** A manifest with the old end says that the database is live, before any later log is stored.

**Cost.** One more manifest, once. If the backup is interrupted just then, it restores part of the import as live, as `--as-of` would.

**Test.** `LostFilesTest.liveLogIsNotStoredBeforeTheEndOfTheImport`.
