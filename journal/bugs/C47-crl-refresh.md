# The manual's line that refreshes the revocation list destroyed it

## Found by

A model that tested the operator's tools.

## How it showed

In a passing fault the peer answered 503, and that JSON replaced the client's list.

## Cause

`curl` exits with 0 on an HTTP error unless it has `--fail`.

## Fix

The line has `--fail`, so a client keeps its list until a fetch succeeds.

## Cost

None.

## Tests

The check `crl_refresh`, which runs the line from the manual.
