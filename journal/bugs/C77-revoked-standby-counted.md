# `can-lose` counted a standby whose credentials were revoked

## Found by

A model that read the operator's tools.

## How it showed

It said yes for the only transactor that could write.

## Cause

It asked for health over HTTP, which such a node still gives.

## Fix

It also calls the standby as a node would, which fails for a revoked certificate. Neither it nor `handover` counts one whose health is failing.

## Cost

None.

## Tests

`CommandsTest.aStandbyWhoseCredentialsAreRevokedDoesNotCount`.
