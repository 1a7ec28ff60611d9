# S28: an indexer that could not keep what it had signed stayed healthy

## Found by

A model that read the code gave the lead, and a model that fixed storage reproduced it.

## How it showed

With a full disk an indexer signed a checkpoint, kept no copy, and reported no trouble. After a restart it would not have known that checkpoint, against which it must hold the log.

## Cause

`SignedSoFar` only logged the failure, and tried again only at the next signature.

## Fix

The node is `failing` until all that it knows is on its disk. It warns once, and tries again every 5 s. Indexing and signing go on, as they do on an indexer with no data directory.

## Cost

`can-lose` does not count such an indexer as a standby.

## Tests

`ExportTest.aNotaryThatCannotKeepWhatItSignedSaysSoUntilItHas`.
