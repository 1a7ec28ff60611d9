# C98: pieces of failed backups kept their disk full

## Found by

A model that read the backup.

## How it showed

In a simulation, a backup failed for want of room, though a piece that nothing needed took more than it wanted.

## Cause

Pieces were deleted only after a success, and each failure could leave more.

## Fix

Before it copies from a catalog, a backup deletes the pieces that neither that catalog nor the earlier backup lists.

## Cost

One more listing of the folder. Not measured.

## Tests

`BackupTest.piecesThatFailedBackupsLeftMakeRoomForTheNext`.
