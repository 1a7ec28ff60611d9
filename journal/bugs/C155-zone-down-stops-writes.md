# C155. A zone that was only down stopped all writes

**Found by** a model that killed the active indexer and the three keepers of one manifest. Writes stopped after 54 s, and health said `ok`.

**Cause.** One zone could hold every copy of a manifest, and a new indexer opened every run to learn the schema.

**Fix.** Each [zone](../zones.md) holds a copy. A standby also follows the schema as runs are published, and opens only runs that end later than those it has seen.
An indexer that cannot flush for 10 s fails its health.

**Cost.** A standby reads one manifest for each flush.

**Limit.** An indexer that starts while a run is out of reach still waits for it. A copy of the schema in a ref would mend that. It was not built, since it cannot change at once with the catalog.

**Tests.** `RebuildTest.aStandbyFlushesThoughNoOldRunCanBeOpenedOrRebuilt`, `StorageRaceTest.anIndexerThatCannotFlushFailsItsHealth` and `ZoneLossTest`.
