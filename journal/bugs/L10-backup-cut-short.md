# A backup of a stopped database left out acknowledged transactions

## Found by

A model that tested the operator's tools.

## How it showed

With one flipped bit in an embedded log, the backup ended at t = 65 of 1,001. With two of three disks not mounted, it ended at 1 of 51. Both exited
with 0, and `verify --backup` passed.

## Cause

`StoppedSource.acknowledged` compared two figures that both came from the logs that could be read. Nothing asked what was missing.

## Fix

`StoppedLog.isWhole` demands a quorum of members that have lost nothing, and no damaged member that remembers a later commit. Otherwise the backup
fails and names the folders.

## Cost

A stopped database whose only log is damaged cannot be backed up as it lies.

## Tests

`BackupTest.foldersThatMayLackAnAcknowledgedTransactionAreNotBackedUp`; the check `backup_cut_short`.
