# The peer's cache, where the collector does not copy it

On an idle machine, [a new peer's reads cost more](peer-changes-timed.md) than in 0.7.0, and neither version made a full collection.

## The problem

[At full size](five-billion-and-five-hundred.md) each peer made a full collection about every 200 s. Its cache was over 95% of what the collector promoted.
An entry was about 17 objects, was copied three or four times, and died in the old generation. Evacuation failed once that had filled, after 120,000 to 150,000 reads.

## The options

| Option | Outcome |
| --- | --- |
| Clear the links of a dropped node in `FifoCache` | A fifth less was promoted, with the same pauses. Kept, for the other caches |
| A cache of 8 MiB | Pauses of 11 ms, and 60% more bytes fetched |
| A ring of slabs under one lock | Pauses of 5 ms, but a tenth more fetched, and a resize emptied it. A busy claim changes between most of its reads, so the ring fills with dead copies |
| Slabs that are never overwritten, with layers that point into them | Not built. It needs no copy, but a reader that keeps 4 KB keeps a whole slab, and only G1 frees dead slabs cheaply |
| Pages, under `FifoCache`'s own nodes | Not built. That leaves five objects for each entry, and a pause goes by objects more than by bytes |
| **Pages in slabs on the heap, under a table of longs** | Kept |
| [The same, off the heap](experiments/peer-pages/off-heap.patch) | No better, by the tables below. It would lie outside `-Xmx` and the heap's budget, take 96 of the 128 MiB that a peer has for buffers, and be freed only by a collection |

## The design

- **Pages** of 256 bytes are chained, so a replaced or evicted history frees its room at once. Eviction is S3-FIFO, as before, over two queues of ints.
- **A hit takes no lock.** It reads the entry's version, copies the pages out, and reads the version again. A version is never used twice. After four changes in a row the hit is a miss, so it never waits for a writer that has lost its core.
- **A copy serves until the next collection,** through one of 1,024 weak references. A query asks for a family once for each of its entities, and would otherwise copy it as often.
- **A history of 64 KiB or more stays one object,** within the same bound. Readers count such a history by its identity, and a crowd must not have a copy each.
- **Shrinking** evicts by the usual rule, moves what is left out of the top slabs, and drops those. Free pages and the table count towards the bound.
- **First reads no longer have a small place of their own.** That had been [a remedy for the copying](short-path.md#each-step), and its removal is why less is fetched.

## Measured

Drivers of both kinds ran at once, on four cores of a crowded machine, against one relay with 17 million facts and 300 transactions a second. Each made 640 reads a second for about five minutes, in a heap of 416 MiB.
Pauses are those from about the 90,000th read on. The three figures are of three runs, and the third had no peer off the heap.

| | Before | Pages | Off the heap |
| --- | --- | --- | --- |
| Mean pause, ms | 17.7, 17.5, 19.2 | 7.2, 4.7, 4.3 | 4.7, 5.2 |
| Median pause | 17.9, 16.0, 16.0 | 4.3, 3.9, 3.9 | 4.4, 3.5 |
| MB copied in a pause | 21.5, 22.3, 14.8 | 1.9, 1.5, 2.2 | 1.9, 1.7 |
| MB promoted | 6.0, 6.3, 4.8 | 0.2, 0.1, 0.2 | 0.2, 0.2 |
| Evacuations that found no room; full collections | 2, 4, 9; 0, 0, 1 | None | None |
| Most resident in the first run, MiB | 546 | 506 | 504 |
| Bytes fetched for a read, in the last two runs | 2,060, 2,280 | 1,931, 2,195 | 1,932 |
| µs in a call | 163, 163 | 176, 172 | 171 |
| µs of the collector's threads, for a read | 7, 10 | 1, 1 | 1 |
| KB allocated in a call | 33, 38 | 42, 48 | 42 |

So **a read costs about as much as before in all,** and the stops are gone. One pause in 40 still logs "Evacuation Failure: Pinned", when zstd holds an array. It did so before, and is as short as any other.

[A plain application](experiments/peer-pages/Plain.java) made 128,000 pulls with no flags, once in each way. The figures are the mean of the last five pauses, in ms.

| Memory of the machine | Java | Before | Slabs of 1 MiB | Slabs of a region | Off the heap |
| --- | --- | --- | --- | --- | --- |
| 16 GB | 21 | 10.5 | 5.8 | 2.0 | |
| | 25 | 10.1 | 4.8 | 2.4 | |
| 125 GB | 21 | 37 | 20 | | 8 |
| | 25 | 28 | 20 | | 27 |

It fetched 1,290 bytes for a read against 1,580. With 125 GB there were only 5 to 11 pauses, so those rows are rough.

A loop that pulled 6,000 cached claims at random, with no call, took 21.2 to 21.6 µs for each, against 19.8 to 22.8 with objects. Both ran at once, in four windows.
`bin/rivals` ran three times on each, and gave no verdict: the machine's load was 100 to 200, and windows of one build differed tenfold. Most of its figures were lower with pages, so it needs a quiet machine.

| Later change | Its gain |
| --- | --- |
| A hit is walked in the array that it was copied into, and a party that comes again is not copied out | 44 KB allocated against 48. The time, 170 µs against 172, is within the noise |
| A slab fills one of G1's regions, up to a twelfth of the cache | The table above. In a heap of over 2 GiB, a slab of 1 MiB is a small object, and was copied until it was old |
| Writing is compiled in stages, and the table has fences in place of atomic arrays | 3.6 and 2.8 s of optimizing against 4.5 and 5.0. Before pages it was 2.4 to 2.7 |
| A hit is a unit of its own, and counts a use by one branch | 3.3 and 3.0 s against 3.4 and 3.3, with a cache of 36 MiB. A cache that becomes full no longer throws away the code of `get` and `join`. Writing and evicting are still compiled again then, in all peers at about the same read |

Wrong guesses:

- That one long method would be compiled once. A cache that fills takes one new branch after another, and `put` was compiled eight times. Splitting `join` as well gained nothing.
- That probation could be a tenth of the bound. The table and the rounding to slabs left it less, so it was never full, and a scan evicted from the main queue. The shares are now of what pages can hold.

## What still survives a pause

- **What a start leaves is copied in each of the first 15 pauses.** A peer leaves 87,000 objects, mostly the JDK's own for classes and lambdas. With the driver's 160,000 more, those pauses took 12 to 17 ms, so the mean of a whole run of 36 was 12.
  Of the driver's, 100,000 were one constant, which has since gone. A library cannot have objects promoted sooner, short of asking for a full collection.
- In a heap of over 16 GiB, a region is too large a part of the cache, so the slabs too are copied until they are old. That happens once.
- Later, about 1.5 MB survives, which includes the large histories.

`HistoryStoreTest` checks it against a model, with readers beside a writer that resizes. Without either half of a hit's second look, all three of those cases failed.
