# W377: a running import saved a key after another caller's conflict for it

## Found by

A model that tested the fixes of the clients.

## How it showed

A payment stood at the end of a long file, or waited in a pipe. Python sent its key and heard `cas`, the cause went, and the import paid.

## Cause

[W362](W362-import-resends-after-a-conflict.md)'s fix dated a transaction by when it was first sent, and checked only those that were sent again.

## Fix

A transaction is dated by when the import was given it. That is the start of `importAll` or of the command. For an `ImportWriter`, or a pipe with `--any-order`, it is when the transaction was added.
Each is checked before it is sent, and the import stops at one whose key may have been refused since, once all before it are saved. Its own shutting out of a key does not count.

Asking about every key would add a round trip to each call. So a new session asks once for the hashes of the last 4,096 refused keys, and the import asks about those alone.
One age for all keys would have spared nothing, since most imports begin by shutting out their name.

## Cost

One more call for each session, and a hash for each key. If the writer's term or its list begins after the import did, each call takes one more round trip. Neither was timed.
After a failover, an import stops at an unsaved key that was ever refused. Running it again goes on.

## Tests

`FinalRefusalTest.anImportStopsAtAKeyThatWasRefusedBeforeItWasFirstSent`, and `testing/checks/import_pays_after_a_conflict.py`.
