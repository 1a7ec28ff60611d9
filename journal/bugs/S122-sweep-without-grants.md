# S122: a sweep that could not list files succeeded

## Found by

A model that tested the fixes of erasure.

## How it showed

With the grants of 0.7.0's manual, `seal sweep` succeeded while a replication slot kept the log that had the key.

## Cause

Such a sweep succeeded unless it knew of a cause to doubt.

## Fix

It destroys keys, rewrites the tables, switches the log and makes a checkpoint as before. Then, if the store has any destroyed key, it fails and prints the grant. The count of doubts is deleted.

No evidence that needs no grant suffices:

| Where a key may be | What any role may read | Why that is not enough |
| --- | --- | --- |
| Log that a slot or the archive keeps | `pg_replication_slots`, `pg_stat_archiver` | It would mend the reported case, but is one more list of reasons to keep a file |
| A recycled file of the log | `wal_recycle` | It tells only the present. The test turns it on for one checkpoint between sweeps, and the key is still in a file after all that the role can do |
| A copy that a crash has left | `pg_database_size`, less the tables' sizes | By reasoning: the rest includes `pg_internal.init`, whose size the role cannot read, and which is larger than a small copy |

## Cost

A daily sweep that was set up for 0.7.0 exits with an error until the grant is made, and rewrites the same tables each time.

## Tests

`SealFaultsTest`: the two that begin with `noSweepWithoutTheGrants`, and `aRoleThatMayNotListFilesDestroysKeysAndThenAsksForTheGrants`. That one replaces a test which required such a sweep to succeed.
