# `credentials --replace` ignored `--host`

## Found by

A model that read the operator's tools.

## How it showed

A node that had moved could not get a certificate for its new host.

## Cause

The old hosts were always kept.

## Fix

Hosts that are given replace them.

## Cost

None.

## Tests

`DirectoryTest.replacedCredentialsAreForTheHostsThatAreGiven`.
