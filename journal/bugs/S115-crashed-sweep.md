# S115: a crash in a sweep kept a table of keys

## Found by

A model that tested erasure and rights, in 0.7.0.

## How it showed

PostgreSQL was killed during a rewrite. Later sweeps succeeded while erased keys stayed in a file that no table owned.

## Cause

PostgreSQL never removes the files of a transaction that a crash ended, and the sweep looked only at rows.

## Fix

A sweep lists the database's files, and fails with the names of those that have no owner. A role that may not list them fails after any rewrite that was cut short. See [the design](../erasure-two-stores.md).

## Cost

Three more grants. An operator must delete the files, which SQL cannot.

## Tests

`SealFaultsTest.noSweepSucceedsBesideTheCopyThatACrashHasLeft`. On real processes, `erased_key_survives_a_crashed_sweep`.
