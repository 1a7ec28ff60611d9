# A starting relay could lose its folder of shared memory

## Found by

A model that checked [a record](../record-8d0ddb6d.md), in one run.

## How it showed

After a loss of power, one relay kept its cache private until its next start. Its machine's peer read through calls. No answer was wrong.

## Cause

Whoever removes a folder's last file removes the folder too. That could happen between a relay's finding the folder and making its file.

## Fix

The relay then makes the folder again, and checks its owner again. This is not on the path of a read or a commit.

## Test

`SystemSharedMemoryTest.aFileIsMadeWhileTheFoldersLastOneIsRemoved`, which failed before the fix.
