# C94: an import holds transactions back while its pipe is quiet

## Found by

A model that tested imports, and a model that fixed the log.

## How it showed

Up to about 70,000 transactions that had arrived were not saved until more came or the pipe ended. A single one that was piped to
`varve import --key k -` was saved only when the pipe closed. None had been acknowledged, and none is lost.

## Cause

`ImportEncoder`, `ImportOrder` and `Importer` each filled a batch from an iterator that blocks, and `TransactionFile` read 256 characters past each opening bracket.
`ImportOrder` also reads 65,536 transactions past the first new one, so as to refuse inserted ones before any is saved.

## Fix

Say that B is saved, and a pipe brings a new A and is quiet. If B comes next, A must be refused. If nothing comes, A should be saved. Only the sender knows which, so
[it now says](../explicit-imports.md). With `--any-order`, or Java's `ImportWriter`, a task of its own sends whatever has come. An ordered import promises nothing until its input ends.

## Tried and failed

The first fix sent what had come once the waits for a pipe added up to 0.2 s, unless the pipe had shown a key. That left pipes with keys and Java's iterators waiting, and widened W124:
of 2,000 keyless transactions that came one a millisecond before a saved key, over 1,900 were saved before the import failed, where `5672bfd0` saved none.

## Cost

A pipe that never ends needs `--any-order`. Such an import takes a thread, and 4 MiB for what waits.

## Tests

`FileImportTest.inAnyOrderAPipeIsSavedAsItArrives`, `ImportOrderTest.aWriterSavesEachAsItIsAddedAndOutlastsAFailover`.
