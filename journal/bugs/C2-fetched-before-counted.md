# C2: reads fetched before they counted

## Found by

Models that tested the read path, and the system under stress.

## How it showed

One pull of small values from 200 large documents ended the relay and then its peers. So did a few queries over large values, a scan for one fact, and 200 pages
of the log at once. Once each read was bounded, 200 threads that read documents of 3 MB still ended a peer of 416 MiB, in seven of ten kinds of call.

## Cause

Batches were sized in keys, while one value may take megabytes. Every read of a batch was started at once, and nothing bounded the values of a list or the
fetches of the log. Only a read's result was counted: not the histories that it held, nor a value until it had been decoded, nor a scan's blocks and buffers.

## Fix

For one read: `Runs.fetch` answers only the first of its reads, up to 8 MiB, so that "left out" cannot be taken for empty. It starts only what `LargeBlocks` expects to fit,
and fetches of large blocks queue for one `Room`, which the heap's budget counts. Values that pass 8 MiB together are read one by one from their histories. A peer makes
eight fetches of the log at a time.

For many: a backend hands over each history as it lands, and keeps none. A `Hold` counts what the read keeps of those, what it has just decoded, what a speculation has read, and what a scan
is about to fetch or sort. All holds share 80 MiB, in which a layer counts once however many hold it. What is fetched ahead may have half, and is otherwise left to the cache. What is needed
and finds no room is `overloaded`, never `too-large`, since a history grows with later facts. Two threads at a time decode an entity of over 128 KiB. A scan of many entities passes a list
of over 2 MiB to `LongList`, where it buffered up to two million values. A database that a peer has let go of empties its caches, since a slow scan may keep it.

C117 deals with what an iterator holds between two steps. Not counted: all but the largest scan of one query. The sizes of blocks are guessed,
since no directory records them.

## Tried and failed

Queueing the fetches of the log in order of arrival still ended the peer: every page held its first transaction while it waited for its second.
Counting the histories and decoded values alone left scans and speculations to end it.

## Cost

Large values take a round trip for each batch. A crowd on different large entities is refused in part: of 200 threads that each pulled ten documents of 3 MB, 27 were answered.
Two scans of such documents run at once, and a third is refused. A list of over 2 MiB is read twice by a scan. A history of over 64 KiB takes a lock to be counted.
A peer of 0.4.0 gets `too-large` from a newer relay for a list whose values pass 8 MiB in one batch. Speed was not measured.

## Tests

`SmallHeapTest` has crowds make every kind of call on large values of every type. `LargeValuesTest`, `WideTransactionTest` and `WeightedSemaphoreTest`. The checks batch_of_large_entities, list_of_large_values,
documents_peer and documents_relay.
