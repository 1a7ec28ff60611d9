# C384: prepared statements' columns ended the peer

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

12,500 short statements of 1,664 columns filled the heap.

## Cause

A statement's weight left its columns out.

## Fix

Each column weighs 80 bytes.

## Cost

A connection can keep fewer wide statements.

## Tests

`ProtocolTest`, and `prepared_statements_end_peer.py`.
