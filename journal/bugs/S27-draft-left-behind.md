# S27: a small file that could not be written left its draft behind

## Found by

A model that read the code gave the lead, and a model that fixed storage reproduced it.

## How it showed

A write whose last step failed left a hidden `.draft` file with its content, which may be a key or a token. Each new try left another.

## Cause

`SmallFiles` deleted nothing when it failed. C135 had mended only `Disk.replace`.

## Fix

It deletes the draft. A process that is killed in the middle still leaves one, with the permissions of the file itself.

## Cost

None.

## Tests

`SmallFilesTest.aWriteThatFailsLeavesNoDraft`.
