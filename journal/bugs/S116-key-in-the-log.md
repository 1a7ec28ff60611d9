# S116: a sweep succeeded with the key in the write-ahead log

## Found by

A model that tested Varve against what it relies on, in 0.7.0.

## How it showed

The key stayed in a file that had been recycled earlier, or that awaited its summary on PostgreSQL 17.

## Cause

The sweep checked a list of settings, and never looked at what was left.

## Fix

It switches past every file that it lists, and waits until they are gone. `seal` refuses a server that recycles. See [the design](../erasure-two-stores.md).

## Cost

A sweep fails if the archive or a slot is over 30 s behind.

## Tests

`SealFaultsTest.aKeyLeavesLogFilesThatWereRecycled`, `noSweepSucceedsWhileTheServerKeepsItsLog` and `aRoleThatMayNotListFilesStillSweeps`. On real processes, `key_stays_in_a_recycled_log` and `key_stays_in_a_log_not_yet_summarized`.
