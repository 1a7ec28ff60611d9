# `up --peers` overwrote an issued certificate

## Found by

A model that tested the operator's tools.

## How it showed

After `credentials peer-2` and `up --peers 2`, revoking peer-2 left the first holder writing.

## Cause

`ClusterDir.update` issued over any file of the name, and with it went the serial number.

## Fix

A new node takes the credentials that its name has. They are replaced only once revoked, and those of another role are refused.

## Cost

None.

## Tests

`DirectoryTest.upRevokesNoTokenAndReplacesNoCredentials`; the check `credentials_overwritten`.
