# `up` revoked the admin token that was in use

## Found by

A model that tested the operator's tools.

## How it showed

With `D/token` moved to a vault, `up` revoked that token without a word.

## Cause

It made a new token in place of any named `admin`.

## Fix

It adds one under a free name and says so, and adds none if `VARVE_TOKEN` is set.

## Cost

None.

## Tests

`DirectoryTest.upRevokesNoTokenAndReplacesNoCredentials`; the check `up_revokes_admin`.
