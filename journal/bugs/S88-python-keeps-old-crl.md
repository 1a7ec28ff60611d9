# A Python connection kept its first list of revocations

## Found by

A model that tested the clients.

## How it showed

After `crl_file` was refreshed, a running connection gave its token to the holder of a revoked certificate, and believed its reply.

## Cause

The file was read once, into a context that lasted as long as the connection.

## Fix

Each request reads the file. New content makes a new context, and sockets of an older one are closed. A file that cannot be read is a passing `UnavailableError`.

## Not chosen

Going on with the last good list would hide a refresh that fails for good.

## Cost

One small read for each HTTPS call that has a `crl_file`. Both files must stay in place. A stream that is under way is not cut.

## Tests

`test_revocations.py`.
