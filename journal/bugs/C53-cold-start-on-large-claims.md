# C53: without their warm files, both transactors ran out of memory at every start

## Found by

A model that tested the core.

## How it showed

With 192 claims of 5 MB and no files of current values, both transactors exited within seconds of each start.

## Cause

Each lane of the warm-up fetched the whole histories of 64 families at once, whatever the heap.

## Fix

All lanes together fetch at most one family for each 16 MiB of the memory for current values.

## Cost

A transactor with a small heap takes more round trips to warm up. Not measured.

## Tests

`WarmUpTest`. Since [C158](C158-cold-writer.md) the warm-up keeps no histories, and makes one fetch at a time for each 32 MiB of that memory, and loads one family at a time for each MiB.
