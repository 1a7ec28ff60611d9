# L71: a cancelled wait for the standby lost a key

## Found by

A model that tested Varve against what it relies on, in 0.7.0.

## How it showed

With the standby down, `pg_cancel_backend` ended a commit's wait. `seal` returned, the fact was saved, and a failover lost the key.

## Cause

PostgreSQL answers such a commit with success and a warning, which `Sql.transact` did not read.

## Fix

A commit with a warning fails. The transaction asks for warnings, whatever the role's setting.

## Cost

None.

## Tests

`SealFaultsTest.aCommitThatTheStandbyLacksFailsAndLeavesNoSessionBehind`. On real processes, `key_lost_after_cancelled_wait`.
