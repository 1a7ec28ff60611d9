# C417: five slow streams of one large row ended the peer

## Found by

A model that sent one case down every interface, at the stated limits.

## How it showed

Clients streamed a row of 800,000 components, and each read only its start. The fifth ran the peer out of heap.

## Cause

While a part waited for its client, the row that it was made from stayed on the heap: about 50 MB, of which only the 8 MB of text was counted.
Both the batch in `Answer`'s iterator and the buffer of a Java stream's iterator in `QueryCall` kept it.

## Fix

Neither keeps a row that it has given. The first attempt mended only `Answer`, and the script still failed.

## Cost

None.

## Tests

`slow_streams_of_large_rows_end_peer.py`.
