# C175: a large block past a full first reply was not counted

## Found by

The model that fixed [C174](C174-rare-large-values.md), as the limit of that fix.

## Cause

Only a stream's first reply was looked at for large blocks. A document that followed thousands of facts in its family came in a later reply, with no memory set aside.

## Fix

Every reply to a scan or a fetch is now looked at. If one shows a large block, the stream lets go of it. A scan then asks for room before it goes on.
A fetch starts again, and waits its turn among the others that have large blocks.

## Cost

A stream that meets a large block fetches one reply twice, and a fetch also repeats what it had read. Speed was not measured.

## Limit

Merges and a relay's background loading still count only what their first replies show. Their threads are few, and bounded by the heap.

## Tests

`RareLargeValuesTest`.
