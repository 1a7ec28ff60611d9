# S122: a sweep that could not list files succeeded

**It is open,** for two cases that the role cannot see. The reported case is fixed.

## Found by

A model that tested the fixes of erasure.

## How it showed

With the grants of 0.7.0's manual, `seal sweep` succeeded while a replication slot kept the log that had the key.

## Cause

Such a sweep cannot list the server's files. It succeeded unless it knew of a crash or of a bad setting.

## Fix

It also waits until no replication slot needs the log that had the key, and the archive has taken it. Any role may read both.

| Where a key may still be | Why the role cannot tell |
| --- | --- |
| A recycled file of the log | `wal_recycle` tells only the present. The manual requires it to be off, and a sweep remembers having seen it on. The marked test turns it on between two sweeps |
| A copy that a crashed sweep of 0.7.0 left | That release kept no count. By reasoning, `pg_database_size` cannot show a small copy, since it includes `pg_internal.init` |

With the grants, which the changelog asks for, a sweep sees both.

## An attempt that was undone

A sweep without the grants did its work, and then always failed and printed the grant. That closed both cases, and deleted the count of doubts.
But it failed every daily sweep that follows 0.7.0's manual, on servers that hold no copy of any key.

## Cost

Without the grants, a sweep that has destroyed a key waits up to 30 s for a slot or the archive.

## Tests

`SealFaultsTest`: the two that begin with `noSweepWithoutTheGrants`, of which one is marked as expected to fail, and `aRoleThatMayNotListFilesStillSweeps`.
