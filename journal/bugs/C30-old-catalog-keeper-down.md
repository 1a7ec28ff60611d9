# C30: an idle peer could not read the log with one keeper down

## Found by

A model that tested the log and storage.

## How it showed

A peer that had last read the log hours before failed every read of it with `unavailable` while one storage node was down.

## Cause

It started from the catalog that it had last seen, and looked for a newer one only after `gone`. Keepers forget old deletions, and one that is down denies
nothing.

## Fix

After `unavailable` it looks for a newer catalog once, and goes on from that.

## Cost

One more call to the log group for such a failure.

## Tests

`IndexerTest.anOldCatalogIsLeftThoughNoKeeperSaysThatItsStretchesAreGone`, and the check old_catalog_keeper_down.
