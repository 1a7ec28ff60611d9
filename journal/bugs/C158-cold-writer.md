# C158: a writer with no file committed a fifth of the load

## Found by

A run on 220 cores, with 2.85 billion facts.

## How it showed

Straight after the import, the writer committed 609 of 3,000 transactions a second for minutes. After a failover, the import itself ran at a fiftieth of its rate.

## Cause

Ordinary extents of a large run were taken for ones with blocks of 3 MB, so a process fetched about ten families at once. Each miss was also a message
of its own. A standby forgot all it knew at each root of an import.

## Fix

`LargeBlocks` allows for extents that end with their shard. `Prefetcher` joins the fetches that wait, and `FamilyReader` makes current values straight from
the rows. A standby follows all of an import. [The cold writer](../cold-writer.md) has the figures.

## Cost

In a run of under 64 bytes a datom, a large value at the end of a shard is not counted before it is fetched. During an import a standby takes a writer's memory, and reads the log once more.

## Tests

`LargeBlocksTest`, `WarmUpTest`, `PresentTest` and `ThreadedWriterTest`. The check `cold_writer`.

## What was left

On three shared cores it still took 37 s or more. Warm-ups, needless fetches and refused requests that came again took the cores.
[A cold writer catches up](../cold-writer-catches-up.md) has those fixes and their cost. `ColdWriterTest` and `PreparationLimiterTest` test them.
