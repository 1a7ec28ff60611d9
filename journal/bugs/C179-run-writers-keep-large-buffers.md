# C179: the writers of runs kept buffers that a large value had grown

## Found by

`SmallHeapTest` in `node`, which once ran out of its 512 MiB while a crowd retracted values of 3 MB. The failure itself did not come again, even in 384 MiB.

## Cause

Each retraction starts a flush, and flushes start merges. A heap dump showed that their workers held over half of the live heap.
Each worker kept its encoder's buffers and its block at the largest size so far, and the compressor's buffer was twice that size.

The first guess was the transactor's recent changes. It was wrong: `48d812ae` also had 394 MiB live in the same step.

## Fix

A block of 256 KiB or more gets an encoder of its own, and its buffers go before the block is stored. The compressor's buffer has at most 64 KiB to spare.

This is the most that was live in that step, with a full collection every 300 ms. The two builds ran side by side.

| Build | Three runs, MiB |
|---|---|
| Before | 401, 434, 403 |
| After | 334, 294, 307 |

## Cost

Buffers and a compression context are made for each large block. Speed was not measured.

## Limit

The number of workers follows the cores, and they set no memory aside. So many cores with a small heap might fill it.
That was tried with `-XX:ActiveProcessorCount`, and nothing ran out of memory.

| Work | Heap, MiB | Processors | Seen |
|---|---|---|---|
| An indexer's process, during an import of 8 million facts and then 150 values of 3 MB | 512 | 64 | No full collection |
| `SmallHeapTest` | 512 and 384 | 64 | Passed |
| An embedded import of 4.5 million indexed strings | 256 | 4; 64 | 129; 175 MiB live at most, and 16; 47 full collections |
| [One merge](../experiments/merge-memory/Merge.java) of 6 million facts, 500 MB | 192; 256 | 64; 128 | Finished |
| The same with 4 million longer values, 860 MB | 256 | 64 | Finished |

So [a worker for each 32 MiB](../experiments/merge-memory/workers-by-heap.patch) was not taken: no failure called for it.
These runs had three real cores, and the lone merge's store served one call at a time. Slow storage, and merges of hundreds of millions of facts, were not tried.

## Tests

`SmallHeapTest`, which seldom fails without the fix.
