# C169: after a recovery, the writer could list a table of refusals that was partly deleted

## Cause

A recovery can put back a list whose tables have since been merged and deleted. The writer judged each by its first part alone. Parts lie on different keepers, so one that had missed the deletion
could keep a table listed whose other parts were gone. Every key that hashed to those parts then failed its lookup, for good. This was found by reading.

## Fix

The writer asks for every part, and drops the table if any is gone. The table that replaced it is found on the keepers, as before.

## Cost

One survey for each table, in the first term after a recovery.

A table that the list lacks, and whose keepers are all silent just then, is still not taken back, and is deleted when they return. No held copy can commit through that, since a recovered database
refuses writes that do not name it.

## Tests

`RefusalsTest.aRecoveryDropsATableOfWhichOnlyTheFirstPartIsLeft`.
