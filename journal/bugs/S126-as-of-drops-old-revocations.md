# S126: a restore with `--as-of` dropped the old folders' revocations

## Found by

A model that tested the fixes of erasure, restores and access.

## How it showed

A copy of the directory revoked a token after the backup, and one more write was saved. `restore --credentials-from` asked for `--as-of`, and the new cluster then accepted the token.

## Cause

One call both compared the folders with the backup and [read their access list](S123-old-folders-revocations-dropped.md), and `--as-of` skipped it.

## Fix

The list is read by itself, wherever the restore ends, and whether or not the folders' index can be read. If the folders are in use or their list is not whole, the command says to revoke again.

## Cost

The folders are opened once more. With `--as-of`, tokens that a copy added are now kept too, as they are without it.

## Tests

`OldDirectoryTest.aRestoreToAnEarlierPointKnowsWhatACopyRevokedAndIssuedAfterTheBackup`, and `restore_as_of_revives_a_token.py`.
