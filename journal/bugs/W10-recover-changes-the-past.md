# W10: after a `recover` that loses transactions, the past changes
Status: open

## Found by

A model that tested storage.

## How it showed

The numbers of the lost transactions were given again under the same `db`, so a read as of one changed its answer. A transactor that stayed up stalled.

## Cause

`recover` records no fork, and asked nobody how far the log had got.

## Fix

In part. `recover` asks every listed node for its last transaction, and refuses while one holds more than the members that stay. It names the numbers and the nodes. So
the operator learns of the loss if any such node runs, and no listed node goes on from a lost history. Segment names are no longer used twice: see L9.

## What is left

Once those nodes are stopped, the numbers are still given again under the same `db`, and so are entity ids. An application's peer is not asked. A fix needs a fork in place:
a new identity for callers, apart from the one in the cluster file, the journals, the segments and the signing key. `Group.recoveries` is a count on which it could rest. It has not been tried.

## Cost

None.

## Tests

`RecoveryTest.nothingIsGivenUpThatARunningNodeHolds`. The check `recover_changes_the_past` now stops those nodes after a refusal and runs `recover` again, and fails.
