# Two copies of a file that were imported at once were both saved

## Found by

A model that tested the fixes of the commands.

## How it showed

Both commands exited with 0, and 20,000 payments were saved twice.

## Cause

Each compared its file with the log before the other had saved anything. An import that had been cut short was not compared again at all.

## Fix

Imports without `--key` take turns, by a lock in the directory. One that goes on compares what it has not saved yet.

The lock does not reach another copy of the directory, which is W102. Past ten million transactions the very same file goes on without being compared again.

## Cost

Imports without `--key` no longer run side by side, and need to write in the directory.

## Tests

`FileImportTest.aFileThatMayHaveBeenImportedNeedsAKey`.
