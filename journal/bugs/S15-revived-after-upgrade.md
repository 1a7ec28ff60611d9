# An old copy of the directory brought back a token that 0.2.0 had revoked

## Found by

A model that tested the operator's tools.

## How it showed

`token list` from the copy made the token work again.

## Cause

Release 0.2.0 revoked a token by dropping its line, and every token of a directory was added to the cluster's list.

## Fix

Once the cluster has a list, it takes only tokens that are in the directory's `added-tokens`, whose revocations are always on record. `token list`
prints the cluster's list.

## Cost

A new file in the directory. A token that an earlier release added and never sent must be added again.

## Tests

`DirectoryTest.aTokenThatAnOldReleaseDroppedDoesNotComeBackFromACopy`; the check `revived_after_upgrade`.
