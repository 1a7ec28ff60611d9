# S121: a sweep succeeded while a promoted standby's log kept a key

## Found by

A model that tested the fixes of erasure.

## How it showed

A standby with a failing archive took over after a key was destroyed. Its sweep succeeded, with the key in `pg_wal`.

## Cause

The mark that a key is scrubbed is replicated, and the log was cleared only after a rewrite.

## Fix

If any key was ever scrubbed, the first sweep of each incarnation clears the log too.

## Cost

After a restart, a sweep makes a checkpoint, and fails while the archive or a slot is behind.

## Tests

`promoted_standby_keeps_the_key`.
