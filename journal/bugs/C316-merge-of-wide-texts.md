# C316: very large texts end a very small indexer (open)

Found by a model that tried the fix of [C302](C302-merge-of-large-values.md).

## How it showed

An import of twelve indexed texts, each of 4 million CJK characters, ended an indexer of about 245 MiB. Nothing was lost. ASCII texts passed, and so did twice the heap.

## Cause

Not established. C302 reckons with values of 4 MiB, and these take 12.

## Fix

None yet, and none was tried.

## Test

`testing/checks/merge_of_wide_texts.py` is expected to fail. It failed twice for its finder, on three busy cores, and passed once on four. So it runs only when named.
