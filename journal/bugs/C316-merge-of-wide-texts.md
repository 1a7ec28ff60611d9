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

## Left

The merge. Fewer runs to a merge would cost every import on a small heap more passes, and the usual four may not fit either. A sound fix holds fewer copies of a value.

## Tests

`MergeMemoryTest.theWorkersOfAFlushTakeTurnsToo` failed before the fix.

`testing/checks/merge_of_wide_texts.py` is expected to fail. It now tells the nodes that they have eight cores. Before the fix it then failed twice in two runs, after passing once without that.
With the fix it failed once in two, in a merge. So it still runs only when named. These runs turned off the exit on a full heap, to get the traces.
