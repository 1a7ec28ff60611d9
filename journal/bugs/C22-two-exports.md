# C22: two exports took a peer past 768 MiB, or failed as `internal`

## Found by

A model that tested the system under stress.

## How it showed

Two exports of 33 MB at once gave peaks of 789 and 859 MiB resident, or ran out of direct memory.

## Cause

Each was built whole as JSON in the heap, and copied whole into direct memory, which the messages from the indexer also need.

## Fix

An export of over 1 MiB is encoded as its client reads it. It counts among the two in progress until it has been sent.

## Cost

Such an export comes in chunks, and a slow download keeps its place for longer.

## Tests

`LongReplyTest.aLargeExportIsNeverHeldEncoded`. The check `two_exports`.
