# S5: after `recover`, nodes that stayed up ignored revocations

## Found by

A model that tested the guards.

## How it showed

A `recover` put the access list back to an earlier version. A peer that had seen a later one went on accepting a token that was revoked afterwards.

## Cause

A node asked only for versions past the one that it had.

## Fix

The group counts its recoveries. A node that sees the count rise asks for the list from the start, and keeps the revocations that it knew.

## Cost

None.

## Tests

`AccessWatchTest.aNodeThatStayedUpFollowsTheListAfterARecoveryHasPutItBack`. The check `revocation_after_recover`.
