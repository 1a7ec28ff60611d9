# C252: with a very large schema, a new indexer must open old runs

Open. Admitted in the manual, and listed by a model that read it.

**How it shows.** The schema has over 512 KiB, and an indexer starts while no copy of an old run can be read. It flushes nothing, so writes stop in the end. That takes the loss of three copies, which is past the stated counts.

**Cause.** The copy of the schema is in a ref, and log members hold refs in memory.

**Remedy, not tried.** Copy only the attributes, which is all that a flush should need, or spread the copy over several refs.

**Test.** `RebuildTest.anIndexerThatHasJustStartedNeedsNoOldRunForALargeSchema`, which is expected to fail.
