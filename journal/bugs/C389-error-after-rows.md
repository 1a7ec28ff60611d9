# C389: an error followed a part of an answer

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

U+0000, or a row of over 16 MiB, failed after 1,600 rows.

## Cause

Both were checked while rows were sent.

## Fix

`Rows.widest` checks every row before the first is sent, and room for the widest is taken then. A cancellation or lapsed rights can still cut an answer short, and the manual says so.

## Cost

One more pass over an answer's texts.

## Tests

`ProtocolTest`, and `error_follows_rows.py`.
