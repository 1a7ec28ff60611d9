# L63: a second try at a move ended where the first would have

## Found by

A model that tested the operator's tools.

## How it showed

`restore` was interrupted, the old cluster took 20 more writes, and the move was run again. Every command succeeded, and those writes were missing.

## Cause

`RestorePin` remembered the first try's last transaction, and took the lesser of that and the backup's.

## Fix

It remembers only the manifest, and takes all that the backup has gained as log. It refuses if that log no longer leads to the backup's end, or if the first try had settled later dates. See [the design of a move](../moving.md).

## Cost

What the backup has gained passes through the new log group, and is indexed again.

## Tests

`second_try_at_a_move_loses_writes.py` and `move_cut_at_every_step.py`.
