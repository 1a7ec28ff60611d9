# C302: a merge of large values ended a small indexer, again after each start

It was admitted as a limit of [C175](C175-late-large-blocks.md) and C179. The model that fixed it reproduced it.

## How it showed

An importing database took 64 transactions of two 4 MB documents, and each became a run. The indexer had 512 MiB. It ran out of heap when it merged them, and again within seconds of its restart.

## Cause

A worker holds a decoded block of each run, and reads the next ahead. Neither the number of runs nor that of workers followed the heap.

## Fix

An import or a rebuild merges at most one run for each 48 MiB of heap. A worker that meets a large block, fetched or decoded, first waits for its share of a quarter of the heap (`MergeMemory`).
The same import then finished its merges, in one run.

## What was tried or rejected

Setting memory aside for every worker would have left a heap of 2 GiB with one worker for any import. Sizes in the run's directory would need a new format, and not help with stored runs.

## Limit

A share is reckoned for values of 4 MiB. A text of that many characters may take three times as much, which was not tried. Nor was a standby with less heap than the active indexer, which chooses the runs.
The passes for full text, common values and filters take no share. A flush needs none, since its input is bounded by the heap.

## Tests

`MergeMemoryTest`, which failed before, and one case of `TieringTest`, which was written with the fix.

## Cost

With under 3 GiB of heap, an import's facts may be merged in more passes. A merge fetches the first large block of a stream twice. Speed was not measured.
