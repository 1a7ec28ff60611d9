# W247: without its newest manifests, a live database was restored as importing

**Found by** a model that tried to break the fix of [W238](W238-live-database-restored-importing.md).

**Cause.** Only manifests said that the import had ended.

**Fix.** An empty file among the pieces says so too, and is stored first.

**Limit.** If that file is lost along with the manifests, nothing shows it.

**Cost.** One more file, in a backup that began during an import.

**Test.** `LostFilesTest.theEndOfAnImportOutlastsTheManifestsThatHadIt`.
