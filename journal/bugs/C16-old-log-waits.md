# C16: `GET /v1/log` of an old range waited for the peer's latest write

## Found by

A model that checked a record of calls against the promises.

## How it showed

`from=915&to=918` timed out on a peer that was far past both, and lacked only a write of its own.

## Cause

The server asked the peer for the log with no end, which must include the peer's own writes.

## Fix

It asks up to the t of the value that it has taken, as a number of this database. The caller's own numbers were checked against restores when that value was taken.

## Cost

None.

## Tests

`OldLogTest`, and `RestoredNumbersTest` for restores.
