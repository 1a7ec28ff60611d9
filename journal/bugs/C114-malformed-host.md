# C114: `credentials --host` took an empty or malformed host

## Found by

A model that tested the operator's tools.

## How it showed

With `--replace`, working credentials gave way to a certificate that no HTTPS client could match.

## Cause

Whatever was no IP address went into the certificate as a name.

## Fix

Each host must be an IP address or have the form of a name in the DNS. That is checked before anything is revoked or issued.

## Cost

None.

## Tests

`DirectoryTest.aMalformedHostIsRefusedBeforeAnythingIsRevoked`.
