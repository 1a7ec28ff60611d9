# W375: a value that is sealed before a restore and saved after it is missed

**It is open.**

## Found by

A model that tested the fixes of erasure.

## How it showed

Until the next sweep, `find` missed such a value, and sealing for a subject whose key the restore had lost made a second key.

## Cause

The key store is compared with Varve once after a restore, and then only by sweeps.

## Fix

None was built, for lack of time. Each `find` and each new subject could read the values since the last comparison, but every process would then read all that any process seals.
That would still give a second key while the first value is unsaved. What lasted beyond the sweep is fixed as [W374](W374-value-under-a-second-key.md).

## Tests

`SealFaultsTest.aValueThatWasSealedBeforeARestoreAndSavedAfterItIsFoundAtOnce`, which is expected to fail.
