# Storage nodes ran in the foreground from a copy of their directory

## Found by

A model that read the fixes of the commands.

## How it showed

`varve storage --dir COPY` started beside the original, so two databases could have one identity.

## Cause

Only `up` and `start` asked whether the directory was a copy.

## Fix

A storage node asks too. Hosts are given copies of a directory, so it refuses only if the original has the folder of that very node. If `up` never ran, the node notes its place in `run/`. A folder that `--data` names is not checked.

## Cost

None.

## Tests

`DirectoryTest.aCopyStartsNoNodeAndMovesNoPort` and `aFolderThatOnlyEverRanInTheForegroundIsToldFromItsCopy`.
