# C420: `can-lose` gave up the only indexer that could read the log

## Found by

A model that tested the fixes of storage.

## How it showed

A standby of 0.6.0 stayed healthy after `db/enableConstraints`. `can-lose` said yes for the other indexer, and indexing stopped.

## Cause

[C395](C395-can-lose-counted-a-stuck-standby.md)'s fix goes by the t that a standby has reached, and a standby indexer follows no log.

## Fix

It asks the indexers that stay for an export of no transactions as of the log's end, which makes them read the schema and the unindexed log. One that can sign a checkpoint, and fails that for a lasting reason, is not counted on.
Only a call that 0.6.0 serves could show this. An indexer with no signing key or no data folder exports nothing, so it is still counted on.

## Cost

The standby signs a checkpoint, and reads the unindexed log as for any export.

## Tests

`can_lose_beside_stuck_indexer.py`.
