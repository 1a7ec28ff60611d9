# C382: counting rows with long texts ended the peer

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

Eight counts of a row with 30 texts of 4 million characters, or a self-join of one such text 120 times.

## Cause

Each column's scan held its values uncounted, and a list's history all of an entity's.

## Fix

A scan opens at its first read, and its largest value is [counted](../sql-memory-and-windows.md) before the next column's is read. A list's history counts what it holds.

## Cost

Such a statement gets 53200, even if it uses none of those columns.

## Tests

`RefusalsTest`, and `long_stored_texts_end_peer.py`.
