# C390: asyncpg's encoding was refused

## Found by

A model that tested Varve against what it relies on.

## How it showed

A connection with `client_encoding` of `'utf-8'`, quotes included, ended.

## Cause

The value was matched as it came.

## Fix

Quotes around it are taken.

## Cost

None. asyncpg's pool still cannot reset a connection, since it calls `pg_advisory_unlock_all`.

## Tests

`ProtocolTest`, and `quoted_encoding_is_refused.py`.
