# C414: one large row of CSV ended the peer

## Found by

A model that sent one case down every interface, at the stated limits.

## How it showed

A pull of a claim with 30 notes of a million characters came as a JSON stream of 37 MB. Asked for as CSV, it ran the peer out of heap.

## Cause

`CsvReply` made each row on the heap about five times over, before the reply's buffer could count or refuse it. Over HTTP/1.0 the later parts had no limit or budget at all.

## Fix

`CsvWriter` writes cells into the reply's buffer, 4 KB at a time. The parts of a spooled reply take the same buffers as any other. [C415](C415-a-large-entity-in-edn-ends-the-peer.md) is the same mistake in EDN.

## Cost

Over HTTP/1.0 a later row of over 64 MiB is now `too-large`, as the limits say.

## Tests

`csv_row_ends_peer.py`.
