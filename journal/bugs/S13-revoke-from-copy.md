# A revocation from a copy of the directory never reached the cluster

## Found by

A model that tested the operator's tools.

## How it showed

From a copy made before `create`, `token revoke` printed "Revoked" and exited with 0, and the token went on writing.

## Cause

The command believed the directory's setting that the database was yet to be created, and counted a change that it had not sent as a success.

## Fix

It asks storage. A change that did not reach the cluster is a failure, whatever the reason.

## Cost

A revocation on a stopped cluster exits with 1, though `up` still sends it.

## Tests

`DirectoryTest.aRevocationIsConfirmedOnlyIfTheClusterHasIt`; the check `revoke_from_copy`.
