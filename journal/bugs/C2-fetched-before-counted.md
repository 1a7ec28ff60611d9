# C2: reads fetched before they counted
Status: open

## Found by

Models that tested the read path, and the system under stress.

## How it showed

One pull of small values from 200 large documents ended the relay and then its peers. So did a few queries over large values, a scan for one fact, and 200 pages
of the log at once.

## Cause

Batches were sized in keys, while one value may take megabytes. Every read of a batch was started at once, and nothing bounded the values of a list or the
fetches of the log.

## Fix

`Runs.fetch` answers only the first of its reads, up to 8 MiB, so that "left out" cannot be taken for empty. It starts only what `LargeBlocks` expects to fit,
and fetches of large blocks queue for one `Room`. The cache, the relay's loader and the search for single values go on from there. Values that pass 8 MiB
together are refused by the backend, and read one by one from their histories. A read keeps one large history, not sixteen. A peer makes eight fetches of the
log at a time. All four checks hold.
Left, by reading: the batch that a read holds, of up to about 24 MiB, is charged to no allowance, so enough such reads at once can still fill a peer. The sizes
of blocks are guessed, since no directory records them.

## Tried and failed

Queueing the fetches of the log in order of arrival still ended the peer: every page held its first transaction while it waited for its second.

## Cost

Large values take a round trip for each batch. A peer of 0.4.0 gets `too-large` from a newer relay for a list whose values pass 8 MiB in one batch. On three
cores that a build shared, the control of documents_relay timed out once. It held when the check ran alone. Speed was not measured.

## Tests

`LargeValuesTest`, of which `whatAReadHoldsIsCounted` is expected to fail, and `RoomTest`. The checks batch_of_large_entities, list_of_large_values,
documents_peer and documents_relay.
