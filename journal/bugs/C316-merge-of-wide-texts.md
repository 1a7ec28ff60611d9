# C316: very large texts end a very small indexer (open)

Found by a model that tried the fix of [C302](C302-merge-of-large-values.md).

## How it showed

An import of twelve indexed texts, each of 4 million CJK characters, ended an indexer of about 245 MiB. Nothing was lost. ASCII texts passed, and so did twice the heap.

## Cause

Stack traces show two causes.

- A flush has a worker for each core, and those of different orders encoded the same text at once. Unlike a merge's, they took no share of the heap.
- A merge ran out too, as it decoded a block that it had written. C302 reckons with values of 4 MiB, and these take 12. By estimate, one worker's blocks of five runs and its output fill this heap.

## Fix of the first

A flush's worker whose rows have a large value waits for a share, as a merge's does. Flushes have their own quarter of the heap, so that none waits for a throttled merge.
This is not on the path of a read or a commit. On a small heap such a flush is slower, which was not measured.

## Fewer copies in a merge

Traces of a merge of five runs, in one thread, showed three needless copies. A block's buffer doubled for its last byte. A key of 160 bytes was made from the whole text, through four copies. And each run read a block ahead.
All three are gone, the last only for blocks of over 4 MiB, whose merges now wait for each fetch. That merge needed between 175 and 190 MiB, and now needs between 145 and 155.

## Left

A flush has its own quarter of the heap, so it can still meet a merge, and by estimate the two do not fit in 245 MiB. The script could not judge this: on three cores it passed five times in five, before the change and after it.

## Tests

`MergeMemoryTest.theWorkersOfAFlushTakeTurnsToo` failed before the fix, and `WideMergeTest`'s merge ran out of heap.

`testing/checks/merge_of_wide_texts.py` is expected to fail. It now tells the nodes that they have eight cores. Before the fix it then failed twice in two runs, after passing once without that.
With the fix it failed once in two, in a merge. So it still runs only when named. These runs turned off the exit on a full heap, to get the traces.
