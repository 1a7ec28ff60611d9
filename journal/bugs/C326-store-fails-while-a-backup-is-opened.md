# A restore gave up if the store failed while the manifests were read

## Found by

A model that tested the operator's tools.

## How it showed

An outage of 4 s, after the store had answered several requests, ended `restore` and `verify --backup` as `unavailable`.

## Cause

The fix of W212 waited only once the newest manifest had been found, which takes at least five requests.

## Fix

The wait applies from the store's first answer. A wrong name or key still fails at once.

## Cost

A key that may list the bucket and not read it now fails only after three minutes, since every error of a bucket counts as passing.

## Tests

`BackupStoreTest.aStoreIsWaitedForOnceItHasAnswered`, which failed before the fix.
