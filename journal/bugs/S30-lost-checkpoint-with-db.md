# S30: with `db`, an export since a lost checkpoint gave a proof that failed

## Found by

A model that tested the operator's tools. It is a remainder of W94.

## How it showed

In a restored database, `export --since LOST --db NEW` exited with 0, and `check` then said that history had been rewritten. No false proof passed.

## Cause

The peer compared the checkpoint's hash only if no `db` was given, and the command sent the hash only after a first refusal.

## Fix

The command always sends the hash, and no longer asks twice. A peer of a forked database compares any hash that it is given.

## Cost

A peer of 0.4.0 refuses the field, so during an upgrade `export --since` needs an upgraded peer or the earlier command. The changelog says so.

## Tests

`RestoredNumbersTest.aCheckpointsHashTellsWhoseItIs`, which failed without the fix.
