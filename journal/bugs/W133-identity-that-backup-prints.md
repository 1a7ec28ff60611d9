# W133: after a `recover`, `varve backup` printed the cluster's first identity

## Found by

A model that tested the system.

## How it showed

The line "B holds database X up to t = T" paired the first identity with a number of the recovered history. With that identity the number names a lost transaction, so a request that sends both is refused as `lost-history`.

## Cause

The result gave the identity that segments and the manifest carry, which a recovery does not change.

## Fix

It gives the identity in the catalog that was copied. `verify`, `restore` and `recover` already print that one.
`status --json` and `/v1/cluster` name the cluster, as `/health` does, and have to answer without storage. They keep the first identity, and the manual now lists them.

## Cost

None.

## Tests

`RecoveryTest.aBackupNamesTheRecoveredDatabase` in audit.
