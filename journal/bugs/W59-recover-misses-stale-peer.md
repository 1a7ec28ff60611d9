# W59: `recover` did not name a stale peer that held what it gave up

## Found by

A model that tested the fixes of the log.

## How it showed

The operator stopped the nodes that `recover` named. The peer was not among them, and later mixed the lost transactions with the new ones.

## Cause

The health of a stale peer has no figures, and any outage that needs `recover` makes peers stale.

## Fix

`recover` takes such a peer's t from its complaint, which peers of earlier releases make too.

## Cost

None.

## Tests

`RecoverTest`. The check `recover_misses_stale_peer`.
