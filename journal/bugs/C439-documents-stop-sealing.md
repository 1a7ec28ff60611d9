# C439: unsealed documents stalled `seal` and `find`, and could make them fail

## Found by

A model that tested the fixes of erasure, restores and access.

## How it showed

With 2 GB of scans in another `bytes` attribute since the last sweep, the first call of every process took 3 to 8 s. One failed, and blamed the key store.

## Cause

[The fix of W375](W375-value-saved-after-a-restore.md) had every call read the new values of every `bytes` attribute, inside its 5 s with the key store. Unsealed bytes never moved the mark.

## Fix

A search, and a `seal` of a known subject, read only their own attribute. A call that meets over 4 MiB compares the store instead, which has no time limit and moves the mark for every process. Threads that wait for it count each fact as progress.

## Cost

A call that compares still reads the documents: [C441](C441-comparing-reads-documents.md).

## Tests

`SealFaultsTest.documentsAreReadOnlyToCompareAndByOneProcess`, and `documents_stop_sealing.py`.
