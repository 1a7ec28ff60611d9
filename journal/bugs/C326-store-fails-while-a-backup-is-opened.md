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

None was seen.

## Tests

`BackupStoreTest.aStoreIsWaitedForOnceItHasAnswered`, which failed before the fix.
