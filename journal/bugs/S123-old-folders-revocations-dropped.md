# S123: a restore took the old folders' tokens, but not their revocations

## Found by

A model that read the fixes of storage. The fixer reproduced it on real processes.

## How it showed

A copy of the directory revoked a token after the backup. `restore --credentials-from` of the stopped original, which was not retired, kept that token.

## Cause

`OldCluster` gave only the accepted lines, and the original directory still had the token's.

## Fix

It also gives all that the folders' list and memos have revoked.

## Cost

None.

## Tests

`OldDirectoryTest.aRestoreBesideTheOldFoldersKeepsWhatACopyRevokedAfterTheBackup`.
