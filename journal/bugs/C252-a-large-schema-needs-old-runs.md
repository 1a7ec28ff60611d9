# C252: with a very large schema, a new indexer had to open old runs

Admitted in the manual, and listed by a model that read it.

**How it showed.** The schema had over 512 KiB, and an indexer started while no copy of an old run could be read. It flushed nothing, so writes stopped in the end.

**Cause.** The copy of the schema is in a ref, and stopped growing, since log members hold refs in memory.

**Fix.** An indexer needs no names, so the copy has none but those of types, and no limit of its own. The limit of 65,536 definitions bounds it.

**Rejected, by reasoning.** Several refs: names may take 32 MiB, which members would write into each file of their journals. Keeping only attributes' names: any ident may become an attribute later.

**Cost.** The copy has new refs, so the first upgraded indexer opens every run once. The old refs stay.

**Test.** `RebuildTest.anIndexerThatHasJustStartedNeedsNoOldRunForALargeSchema`.
