# L48: one bad bit in a table of refused keys stopped every restore

**Found by** a model that tested the operator's tools. All the log was sound, and no option got past the table.

**Cause.** The sound part of a backup left out damaged indexes and log, but kept every table unchecked.

**Fix.** If a table is damaged, it takes all the sound ones in the store instead, since those of earlier manifests may have the same keys. It says that refused keys may be lost, and so needs `--as-of`.

**Cost.** None for a sound backup.

**Test.** `LostFilesTest.aDamagedTableOfRefusedKeysCostsNoTransaction`.
