# W124: an import that cannot be read twice saves inserted transactions before it fails

## Found by

The model that fixed L6, and a model that tested the fix of C94.

## How it showed

A transaction with the key Z was saved. A pipe or a Java iterator then brought new transactions, and Z after them. The import failed with a `conflict` at Z, but the new ones had been saved, out of their order. It takes either of these:

- They are more than the look ahead, which is 65,536 transactions or 16 MiB.
- The pipe paused before it had shown a key of its own. Waits add up, so any sender that is slower than the import pauses: of 2,000 that came one a millisecond, over 1,900 were saved. `5672bfd0` saved none, and held every such pipe back, which was C94.

A mark refuses the input in time if Z was imported under the same `--key`, or lies within the mark that is given to `from`.

## Cause

Whether a new transaction is an insertion depends on input that has not come yet.

## Fix

No fix could keep both promises: that a pipe is saved as it arrives, and that nothing is saved before an insertion is refused. Now [the caller chooses](../explicit-imports.md).
An ordered import checks all its input first. A pipe is spooled for that, and Java gives an `Iterable`.

## Tried and failed

By reading only. To hold every pipe back for the look ahead, as `5672bfd0` did, closes only the second way,
and stalls every slow pipe, also those that have no keys at all and so cannot go wrong. To wait only if something has been saved since the input's last saved transaction helps no first run and no live database.

## Cost

An ordered pipe must end, and needs room on disk. Java's items are made twice. Neither applies while the database holds nothing else.

## Tests

In `ImportOrderTest`, `aPauseHidesNoInsertion`, `aLongInsertionIsRefusedBeforeAnyOfItIsSaved` and `aLargeInsertionIsRefusedBeforeAnyOfItIsSaved`; `FileImportTest`; `ImportPassesTest`.
