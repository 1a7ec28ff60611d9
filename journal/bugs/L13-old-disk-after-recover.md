# L13: a member on a disk from before a `recover` brought back what was given up

## Found by

A model that tested the fixes of the log.

## How it showed

A member was recovered on an empty disk, and later started on its old one. Readers took its transactions for the new ones with those numbers, and writes stopped.

## Cause

It adopted the recovery's generation and kept its log, so its answers passed for current.

## Fix

The first member to vote after a recovery raises the generation once more, which marks the recovery as over. A recovery waits for every member that stays, so a member that first
hears of one when it is over has another disk than it had then. It adopts nothing, renames its journal's files, and starts again empty.

## Cost

The renamed files stay until an operator deletes them.

## Tests

`RecoveryTest.aMemberThatStayedSetsADiskFromBeforeTheRecoveryAside`. The check `old_disk_after_recover`.
