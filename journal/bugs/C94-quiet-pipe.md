# C94: an import holds transactions back while its pipe is quiet
Status: open

## Found by

A model that tested imports, and a model that fixed the log.

## How it showed

Up to about 70,000 transactions that had arrived were not saved until more came or the pipe ended. A single one that was piped to
`varve import --key k -` was saved only when the pipe closed. None had been acknowledged, and none is lost.

## Cause

`ImportEncoder`, `ImportOrder` and `Importer` each fill a batch from an iterator that blocks: the encoder lists several batches ahead, and a call is
sent only once it is full. `ImportOrder` also reads 65,536 transactions past the first new one, so as to refuse inserted ones before any is saved.

## Fix

None was built. The batches could be sent when a reader of the pipe, on a thread of its own, finds it quiet, so that each stage goes on with
what it has after a short wait. The look ahead cannot be cut short
without saving inserted transactions out of order, for good, within the limit that the manual states.

## Cost

None.

## Tests

`ImportTest.whatHasArrivedIsSavedWhileItsInputIsQuiet` is expected to fail.
