# C126: checkpoints that waited together were made one by one, and timed out

## Found by

Two models that checked records of clients' requests.

## How it showed

On busy cores, checkpoints of a held basis took 2 to 4 s at the median, and some timed out while only the writer was hurt. It was not repeated with a control, so this cause is inferred.

## Cause

A turn answered all who waited, but for each size it read the root, then a proof for each signer, and synced a file. Nobody was answered before the last. In a simulation, 41 sizes took 32 times as long as one.

## Fix

A turn reads every hash that it needs in one pass. It holds each size against the largest, and that against what was signed before, and records only the largest.
If that fails, each size is tried alone, so that a bad one fails no other.

## Cost

A failure takes one more try. Not measured on real processes. Starved cores can still make a checkpoint late.

## Tests

`ExportTest`: `manyCheckpointsTakeAboutAsLongAsOne`, `aCheckpointThatCannotBeSignedFailsNoOther`.
