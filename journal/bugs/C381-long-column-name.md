# C381: a long column name ended the peer

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

1,600 columns with a name of 300,000 letters took 480 MB to describe.

## Cause

Nothing limited or counted a description.

## Fix

An answer's names may have 1,048,576 characters in all, and their bytes are taken from the budget before they are written.

## Cost

None.

## Tests

`ProtocolTest`, and `long_column_names_end_peer.py`.
