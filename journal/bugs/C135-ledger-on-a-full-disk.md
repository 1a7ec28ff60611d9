# An indexer whose disk cannot hold its ledger fills that disk, signs no export, and reports good health

## Found by

A model that tested the fix of S19, which caused it.

## How it showed

An indexer had a data directory of 256 KiB. Exports failed while `/health` said `ok`. The piece that did not fit stayed as `ledger/0.tmp` and took every free byte, so signed checkpoints were no longer kept.

## Cause

`Disk.replace` left its temporary file when a write failed. The ledger kept no room for others, and told health nothing.

## Fix

- `Disk.replace` deletes its temporary file when it fails, for every caller.
- A piece is written only if it leaves a GiB free, or a tenth of a smaller disk. That is the rule for a query's temporary files, now `Disk.Room.spareBytes`. It is more than segments leave for the log,
  so in an embedded database the ledger stops first.
- A ledger that cannot keep a piece warns once, and its node is `failing` until it can. It tries again every 5 s. Indexing and checkpoints go on.

## Cost

Exports stop up to a GiB sooner on a disk that is filling. `can-lose` does not count a failing indexer as a standby. No format or protocol changes. Speed was not measured.

## Tests

`LedgerTest`: `aFileThatCannotBeReplacedLeavesNothingBehind`, `itLeavesTheLastOfADiskToOtherFiles`, `anIndexerWithNoRoomForItSaysSoAndGoesOnIndexing`. The check `ledger_on_a_full_disk`.
