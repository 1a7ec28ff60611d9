# Running an import again could end the writer

## Found by

A model that tested cuts and large input.

## How it showed

44 short lines had each deleted a record of 12 MB. Run again with `--any-order`, they filled a heap of 512 MiB.

## Cause

`Retries.check` held the frames of a whole slice, to compare their digests.

## Fix

It compares each frame as it arrives, and lets it go.

## Cost

None.

## Tests

`RetriesTest`.
