# W341: a prepare chose the basis of the next query

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

After Parse and Flush, the next query missed a write that its peer had acknowledged.

## Cause

Parse read the schema through `Reads.open`, which keeps the basis until a Sync.

## Fix

Parse uses `Reads.peek`, which keeps nothing. Only a query that runs chooses.

## Cost

If a statement's columns change between its Parse and its Execute, it gets 0A000, unless both are in one batch of messages (C432).

## Tests

`BasisTest`, and `query_after_prepare_misses_a_write.py`.
