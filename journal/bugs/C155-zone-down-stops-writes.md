# C155. A zone that was only down stopped all writes

**Found by** a model that killed the active indexer and the three keepers of one manifest. Writes stopped after 54 s, and health said `ok`.

**Cause.** One zone could hold every copy of a manifest, and a new indexer opened every run to learn the schema.

**Fix.** Each [zone](../zones.md) holds a copy. A standby also follows the schema as runs are published, and opens only runs that end later than those it has seen.
An indexer that cannot flush for 10 s fails its health.

**Cost.** A standby reads one manifest for each flush.

**An indexer that has just started** takes the schema from two refs. At first that was rejected, since they cannot change at once with the catalog. They need not:
one holds the schema up to some transaction, the other says how far it then stayed unchanged, and both stay true. Asking a transactor was the other option, but it holds the folded schema and not its facts.
The cost is one small ref write and one manifest read for each flush. A schema over 512 KiB is not copied further.

**Tests.** The two `RebuildTest` cases in which no old run can be opened, `StorageRaceTest.anIndexerThatCannotFlushFailsItsHealth` and `ZoneLossTest`.
