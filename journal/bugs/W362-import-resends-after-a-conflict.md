# W362: an import sent a transaction again after another caller's conflict for its key

## Found by

The model that mended [W319](W319-call-commits-after-a-conflict.md), by reading the importer. It was then shown on simulated nodes.

## How it showed

An import's call was lost. A Java call with the same key heard `CONFLICT`, and its cause went. The import started a new session, and saved the transaction.

## Cause

The writer dates all of an import's transactions by their session, and the importer starts a new one after any trouble.

## Fix

Once a new session has begun, the importer asks how long ago the keys that it has sent before were refused. It stops if one is unsaved, and may have been refused since it was first sent.
Dating a whole import by its start would refuse what an `ImportWriter` is given hours later.

[W377](W377-import-pays-after-a-conflict.md) replaced this with a check of every transaction.

## Cost

One more call for each new session. A new writer cannot date earlier refusals, so an import stops at a failover if a key that was ever refused is in flight. Running it again goes on. A writer of 0.7.0 cannot be asked, and the import goes on as it did.

## Tests

`FinalRefusalTest.anImportSendsAgainOnlyPastARefusalThatIsOlder`.
