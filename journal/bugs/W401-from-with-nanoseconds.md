# W401: `from` with nanoseconds gave a transaction again

## Found by

A model that tested the fixes of the clients, by reading.

## How it showed

A poller of the log that added 1 ns to its last instant got that transaction again.

## Cause

Every moment was rounded down to a microsecond, which is right only for the end of a range.

## Fix

The `from` of the log and of a history is rounded up.

## Cost

None.

## Tests

`ApiTest`.
