# C419: damaged segments in the old directory stopped the restore of a sound backup

## Found by

A model that tried the fixes of [a move](../moving.md), which had brought it. It was never released.

## How it showed

`restore --credentials-from OLD` failed as `corrupt`, as if the backup were, when OLD's segments were gone.

## Cause

`OldCluster` allowed for folders that cannot be opened, but read their catalog, root and tokens afterwards.

## Fix

It reads all that it needs in one step. If that fails, a retired directory stops the restore, and any other is named in a note.

## Cost

None.

## Tests

`damaged_old_folders_stop_a_restore.py`.
