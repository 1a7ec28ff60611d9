# C288: two readers of a stretch that no keeper serves stop a peer's other readers of the log

The fix of [C194](C194-crowd-on-a-large-transaction.md) caused it.

## Found by

A model that tested that fix.

## How it showed

The only keeper was paused, and some clients asked a peer of 416 MB for a sealed transaction again and again. Another asked for the newest one, which the log member had.
Beside one such client, its reads took up to 4 s. Beside two, three or six, 11 of 12 timed out. That was so in two runs of two.
On 4aad3429 all 51 such reads were answered. On 0.5.0 one of four failed beside six clients, and none beside fewer.

## Cause

`LogFetcher` has one place in a heap under 768 MiB, and only one slow fetch can step aside. A second kept the place until storage gave up.
Readers of a tail that no member served stopped those of the sealed log in the same way.

## Fix

For a minute after a fetch or a probe has taken a second, each reader first probes its source, and holds no place meanwhile. The probe is a read of nothing, from the segment or the tail that has the transaction. Nodes of 0.5.0 know both calls.

These were considered and not built:

- More fetches aside. Each counts 96 MiB of the heap, so that only raises the number of readers that it takes.
- A place for the tail, and one fetch for each stretch. Readers of two lost stretches would still stop those of a third.
- A first fetch with a hard limit on its size, so that only large ones need a place. It would be faster too, but changes both protocols and every reader of segments.

The first probe of the tail asked only for the catalog. The test, which drops only reads of the log, failed with that.

## Cost

The fetch that first meets a fault holds up the others for a second. During the next minute a fetch takes one more round trip, or two for the tail.
A source that answers probes and no fetch, as when every copy's disk has just hung, can still hold the place until storage gives up. That was not tried.

## Tests

`UnreachableLogTest` has twelve readers of different transactions, in the sealed log or in the tail. Both cases failed before the fix. `log_behind_unreachable_stretch.py` passes.
