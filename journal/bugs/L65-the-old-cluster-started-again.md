# L65: the old cluster of a move started again

## Found by

A model that reproduced what the journal admits.

## How it showed

After the manual's move, `varve up` started the old cluster, which acknowledged a payment that the new one lacks.

## Cause

Nothing recorded that its operator had done with it.

## Fix

A move begins by making the file `retired`, and no node starts from a directory that has it. See [the design of a move](../moving.md).

## Cost

One more step. Earlier releases do not know the file.

## Tests

`moved_cluster_still_acknowledges.py`, which now takes that step from the manual, and `move_cut_at_every_step.py`.
