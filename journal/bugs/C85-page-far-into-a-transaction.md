# C85: a history could not be paged through a very large transaction

## Found by

A model that read the read path.

## How it showed

A page of three rows that began 500,000 rows into one transaction was `too-large` with 26 MiB for a read. The default 80 MiB is passed before a transaction's limit of a million facts.

## Cause

A cursor counts the rows of a transaction that have been given, and the walk kept all those beside the page.

## Fix

Past 100,000 such rows, or when they do not fit, they are skipped in walks of their own, 16 MiB at a time. Cursors are as before.

## Cost

Such a page takes a walk for each 16 MiB that it skips, unless it was read ahead. Not measured.

## Tests

`WideTransactionTest.itsHistoryIsPagedToTheEnd`.
