# Two of three members that start on empty folders make the third's stale log the truth
Status: open

## Found by

A model that tested the fixes of the commands.

## How it showed

storage-3 missed 50 writes. The other two were started with their disks not mounted, and all were stopped again. A backup then ended at t = 1 of 51,
with exit 0.

## Cause

It is not in the backup. Once all three have heard each other they meet the restart rule, copy the stale log and vote, as their logs show. The running
cluster would go on from t = 1 too.

## Fix

None yet. A member must record that it began empty until it votes, and the restart rule must count that as a lost log, unless nobody holds a
transaction. `recover` would then be the way on. That changes the journal and the rule.

## Tried and failed

Counting a member with no records as lost in `StoppedLog`. By then they have copied the stale log.

## Tests

The check `backup_after_empty_start`, which is expected to fail.
