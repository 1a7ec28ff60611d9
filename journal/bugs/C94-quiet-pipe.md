# C94: an import holds transactions back while its pipe is quiet
Status: open

## Found by

A model that tested imports.

## How it showed

Up to about 70,000 transactions that had arrived were not saved until more came or the pipe ended. None had been acknowledged, and none is lost.

## Cause

`ImportEncoder`, `ImportOrder` and `Importer` each fill a batch from an iterator that blocks. `ImportOrder` also reads 65,536 transactions past the
first new one, so as to refuse inserted ones before any is saved.

## Fix

None was built. The batches could be sent when a reader of the pipe, on a thread of its own, finds it quiet. The look ahead cannot be cut short
without saving inserted transactions out of order, for good, within the limit that the manual states. The manual now tells of the wait.

## Cost

None.

## Tests

`QuietImportTest` is expected to fail.
