# L14: after `recover` of a damaged member, a new acknowledged write was lost

## Found by

A model that tested the fixes of the log.

## How it showed

The only member had a damaged transaction 3. `recover` exited 0 though other nodes held it, and the indexer sealed it in the place of the new transaction 3.

## Cause

That form of `recover` only sent a waiver. It neither asked who was ahead nor counted as a recovery.

## Fix

It takes the same path as any other: it refuses while a listed node holds what would be lost, and raises the count of recoveries, with the same members.

## Cost

It needs an answer from most members.

## Tests

`DiskTest.givingUpDamageIsARecoveryLikeAnyOther`. The check `recover_of_damaged_member`.
