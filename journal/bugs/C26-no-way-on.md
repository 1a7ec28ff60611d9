# A damaged manifest, or a refused or killed restore, left no way on

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

Every backup to a folder with a damaged `manifest` failed without advice. A restore that was refused had marked its directory as restoring. One that
was killed and run again left storage running.

## Cause

The mark was set before the directory was judged, and a second run took running nodes for the operator's.

## Fix

The directory is judged first. A restore records which nodes it starts. The damaged manifest is still refused, since the earlier history cannot be
compared without it, and the message gives two ways on.

## Cost

None.

## Tests

`BackupTest.aBackupWhoseManifestIsDamagedGoesOnAsTheMessageSays`, `DirectoryTest.keysAreKeptWhenTheClusterFileIsMissing`,
`StoresTest.aRestoreThatWasKilledLeavesNothingRunningOnceItIsRunAgain`.
