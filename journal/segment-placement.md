# Placing, finding and reading segments

## The problem

The p99 of a claim read is a cache miss: about 22,000 a second over 28 two-core nodes, so 800 messages
a second each, for nine blocks in nine runs. Each node holds about 48 GB and has 8 GB of memory, so
many of those blocks come from the disk. Nodes come and go outside consensus, yet `gone` must be true
whenever it is said: a reader takes it to mean that a run was collected.

## Placement (reasoned, not compared)

Rendezvous hashing of the shard over the keepers' names. A ring needs virtual nodes to be even, and a
table of shards in a ref needs a coordinator and a change for every move. Rendezvous hashing needs
only the list, and its ranking past the three owners gives stand-ins and former owners their place in
the search. Measured with 29,000 shards: each of 29 keepers is first for its share to within 12%, and
adding the 29th moved nothing among the other 28. It evens out shards, not bytes, and has no weights
or racks.

Reads prefer the first owner, so three page caches hold different things. Two cases are spread. The
first idea, a node flagging hot blocks, is no use for a new run's manifest: each peer reads it once, so
the flag comes too late. Instead a client spreads its own first second of reads of any job. The flag is
kept for hot shards, which peers do come back to.

## When a segment is gone

"The three owners lack it" is wrong in three ways: owners can be empty; a copy can move from a node not
yet asked to one already asked; and the copies can lie on new keepers that neither the reader nor the
nodes it asks have heard of. So there are two proofs.

- A keeper remembers the last 16,384 deleted jobs, and its word alone is enough. This is the usual
  case, takes one round trip, and works while other keepers are down.
- Otherwise every keeper must deny it twice under one version of the list, the second time after
  reading the list from a quorum. Anything less is `unavailable`.

## Repair

One rule covers refilling, rebalancing and draining: a holder offers names to the owners, and they
fetch what they lack. Pushing was rejected because 27 senders cannot bound one receiver's rate.
Fetching also goes through the ordinary client, so three copies damaged in different blocks mend each
other with no further code. A non-owner drops its copy only when all owners have confirmed under the
same list and it still has that list. Without the last condition, two nodes that swap roles each drop
on the other's word.

Offers are full lists, in pages of 2,048, every 30 to 60 seconds: 50,000 segments take 25 messages for
each other owner. Digests would be cheaper and were not needed. Every keeper talks to every other, which
has not been tried with hundreds.

## Serving a read

This was the first design. [One core a node](#one-core-a-node) has today's threads and open files.

Directories are searched as stored, with shared prefixes and a restart every 16 blocks. That took
16.9 bytes a block with 16-byte keys, so 4 million blocks would take 68 MB. Longer keys take more.

Method: `SegmentReadBench`, one node pinned to two cores, TLS on loopback, open loop, 1.9 GB in 900
segments, each read one 4 KB block from nine of them, chosen uniformly, with answers checked. Runs last
4 to 6 seconds. "Cold" drops the files from the page cache first. **The 32-core machine was shared, at a
load average of 15 to 31, and other work could run on the pinned cores.** The same code's p99 varied
by 2x between runs, so the tails rank nothing, and the target's p99 is not shown here. Where there
are two figures, they are two runs.

| Threads for a message | Warm, 800/s: p50, p99 ms | Warm, 4,000/s: p50 ms, CPU µs a read | Most reads/s, in overload | Cold, 800/s: p50, p99 ms |
| --- | --- | --- | --- | --- |
| One | 1.0, 2.7; 1.0, 3.1 | 0.8, 344; 0.7, 308 | 6,100; 6,200 | 1.9, 6.5; 2.7, 12.4 |
| One a range | 1.0, 9.2; 1.2, 5.9 | 1.6, 373; 11.2, 379 | 5,000; 4,500 | 1.5, 7.9; 2.8, 12.9 |
| By mean read time | 0.7, 6.9 | 0.6, 268 | 5,400 | 1.0, 13.4 |
| **By capped mean (chosen)** | 1.2, 6.1 | 0.9, 318 | 6,000 | 1.1, 9.8 |
| By mean, files kept open | 1.1, 6.6 | 1.1, 240 | 6,700 | 1.1, 3.7 |

A node has about seven times the capacity that the standard load asks of it on loopback. The test
machines' 145 MB/s would stop it sooner, near 3,900 such reads a second. A third run of the chosen
version, at a load average of 30 to 52, gave 0.9 and 14.6 ms at 800/s.

- **Threads.** A thread for each range costs a fifth to a quarter of the capacity when blocks are in
  memory. One thread adds up nine disk waits. So the node fans out only while its ranges average over
  100 µs. The cold gain is reasoned more than shown: the always-parallel runs did no better than one
  thread on this busy machine with its fast disk. Measure it again on a quiet node with a real disk.
- **A wrong guess:** that the mean time of a range measures the disk. It also counts being descheduled,
  so a busy processor could look like a slow disk and be given more threads. The first version topped out
  at 5,400 reads/s, below one thread, and the capped one at 6,000. That is one run each, and within noise.
- **Open files.** The node opens a file for each range and closes it, which bounds open files by the
  thread count and needs no reference counts around deletion and repair. Keeping them open saved about
  30 µs of CPU a read at 4,000/s, in one run, and had the best cold tail. That is 1% of a node at the
  standard load, so it was left out, but it is the first thing to try on a quiet machine.
- **Overload.** Offered 10,000 reads/s, the chosen version kept serving 6,000 with no failure, and
  waits rose to seconds. Readers retry what is shed for six seconds, so shedding protects the node's
  memory and does not shorten waits.

Puts ran at 171 MB/s to that node. In simulation, 40 simultaneous puts share at most 13 directory syncs.

## One core a node

The full-size run has nodes of one core and 4 GiB with 12 GB of segments each, on disks that read ahead 8 MiB. So the
choices above were replaced. Segments stay open, with read-ahead off, and are opened before their first read. A short read
tries `preadv2` with `RWF_NOWAIT` on the network thread. One worker takes a message's misses, and announces them all with
`posix_fadvise` before it reads any. The JDK has none of these calls. Mapping the files would give `isLoaded` and `load`, but
a page fault holds up safepoints and a miss needs a thread each. That was reasoned, not tried.

`SegmentReadBench` as above, with the node pinned to one core and a heap sized for 4 GiB. Each figure is a window of 5 s (cold) or
10 s (warm) in one run, in order. The machine was shared, at a load of 14 to 22 for the cold runs and 3 to 9 for the warm.

| | p50, ms | p99, ms | CPU, µs a read | Read from disk | Resident |
| --- | --- | --- | --- | --- | --- |
| Cold, 800/s, before | 2.19, 1.06, 0.90 | 16.7, 5.5, 4.3 | 652, 420, 360 | 1,260 MB | |
| Cold, 800/s, now | 0.55, 0.57, 0.39 | 3.9, 3.4, 1.8 | 402, 357, 215 | 734 MB | |
| Warm, 1,500/s, before | 0.40, 0.36 | 1.8, 1.7 | 184, 178 | | 1,053 MB |
| **Warm, 1,500/s, now** | 0.32, 0.28 | 1.3, 1.0 | 105, 108 | | 1,025 MB |
| The same with the serial collector, 64 MiB young | 0.34, 0.30 | 1.3, 1.0 | 93, 101 | | 194 MB |

The warm rows leave out their first window. A second set of them, at a load of 7 to 25, had a similar gain in CPU and tails of 4 to 294 ms
that followed the load.

- **A wrong guess:** that ZGC's cycles would show on one core. Its waits equal the serial collector's, which paused 0.6 ms six times a second.
  It does take 830 MB from the page cache. The serial collector's full collections under puts were not measured, and log nodes share
  these flags, so they stay. `-XX:SoftMaxHeapSize=512m` left 568 MB resident, in one run that had a stall of 1.3 s at a load of 30.
- **Preloading.** Closed claims are read uniformly, at an estimated 1 MB/s a node, so reads alone would take most of an hour to bring in its
  share of EAVT, about 1.2 GB. A node now asks for its preferred segments in passes. In one cold run it read 1.7 GB in a minute, at about 5% of the
  core. The gain in waits did not show: the one window after it, at a load of 21, had a p50 of 0.63 ms and a p99 of 4.3.
- **Left alone, on estimates:** offers of 6,000 names, and a timer for each hedge, whose thread already wakes about once for each 2 ms and not for each message.

## Rounds of a cold claim on a relay

A number asks one run once the filters are in: 8 million numbers take 16 MB, and each run's loads after about 14 misses. Long values
lie in EAVT, so they cost no round. That leaves up to three rounds, for the number, the family and the parties. The first and last miss for a long time, since
those blocks are read at random, and reading around stops when the cache is full. Each small run that holds the family adds a message.

So a relay now loads such an extent whole once its misses have cost as much, at 128 KB a miss. That is the filters' rule, and shares their code.
Dates and transactions in large runs are left out: by estimate they come to several gigabytes.

[The replay](experiments/whole-extents/RelayReplay.java) has 250,000 open claims, 3 million transactions and 4 to 10 runs. One reader with 1.5 GiB makes
1,000 claim reads a second, with no peer's cache before it, and counts messages over 38 nodes. Its cache never fills, which favours the rows before.

| A claim | Any round | Two or three | Short messages | Bulk messages | KB |
| --- | --- | --- | --- | --- | --- |
| First 30 s, before | 51% | 6.2% | 0.86 | 0.001 | 3.8 |
| First 30 s, now | 34% | 0.8% | 0.36 | 0.026 | 6.3 |
| Third minute's end, before | 41% | 0.06% | 0.49 | 0 | 1.2 |
| Third minute's end, now | 18% | 0.02% | 0.18 | 0.006 | 1.4 |

Whole extents took 184 MB by then. The reader's own time stayed at 150 to 160 µs a claim. About 30% of it is zstd and 30% decoding rows, so there
was no cheap gain within this format. A reply of up to 32 KB is now decoded on the thread that receives it, which saves waking a task twice. That was not timed.

## Hedges (simulation only)

The delay tracks the 95th percentile of replies, from 2 ms up, with a budget of one hedge in ten
messages. A keeper that falls silent is charged once, not once a message, or a frozen node would empty
the budget just when it is needed. With round trips of 0.6 to 1.8 ms, the first read after a freeze takes
under 5 ms and the next 300 under 2.5 ms. If the budget is already spent, that first read waits 200 ms.

## A slow keeper (simulation only)

A reader let 16 messages go to a keeper and queued the rest for it, without limit. Waiting behind messages that were being
answered counted as healthy, so nothing was moved, and nothing expired. `SlowKeeperTest` offers 1,000 small reads a second to three keepers that serve one message at a time.

| Case | Before | Now | Now, with up to 8 waiting reads to a message |
| --- | --- | --- | --- |
| One keeper at 200 reads/s, for 10 s: longest wait; ranges served for 10,000 | 12.0 s; 11,943 | 88 ms; 10,198 | 648 ms; 11,720 |
| All three at 100 reads/s, for 20 s: longest wait; reads answered; ranges served | 55 s; 20,000; 22,279 | 3.5 s; 6,608; 6,632 | 4.6 s; 6,559; 6,623 |
| A small read behind 30,000 ranges and 1,000 scans | 5.5 s | 177 ms | 177 ms |
| Messages for one read that every owner sheds | 67 | 9 | 9 |

A waiting range now joins every owner's queue and leaves by the first with room, which needs no estimate of who is slow. A hedge
goes only into a free place. The queues are bounded by the memory that they take, not by the bytes asked for: a merge
asks for over a gigabyte at once, and refusing that would fail it for ever.

- **A wrong guess:** that waiting reads should share messages. It cut messages to a third or less, but each free place on the slow keeper then
  took eight reads hostage. That variant is the change of `asks.isEmpty()` to `asks.size() < 8` for small reads in `Lanes.take`.
- **A bug on the way:** a hedge that noticed a new keeper list restarted its fetch, found no room, and left it with nobody
  asked. The random fault test hung on seed 7. A hedge no longer looks at the list.

## Keeping a claim on one keeper

A cold claim spans 3.1 runs. Its first runs are dense and lie on its shard's keepers. A late amendment lands in a run that has only a little of
that shard, and under 256 KB it shared a segment elsewhere. The shard is the writer's choice and is named in the manifest, so the limit
can change with no new format. [A model](experiments/family-placement/Placement.java) replays the standard load's schedule at 5 billion
facts, over 33 runs and 26 keepers. It builds no facts, and takes each as 6 bytes.

| Least size of a shard's own segment | Claims on several keepers | Messages a claim | Files of EAVT | In a run of 780,000 facts |
| --- | --- | --- | --- | --- |
| 256 KB, as before | 22.5% | 1.34 | 23,012 | 17 |
| 64 KB | 5.6% | 1.09 | 31,780 | 57 |
| 16 KB | 1.4% | 1.02 | 38,239 | 146 |
| None | 0 | 1.00 | 47,559 | 1,147 |
| 16 KB in runs of 200 million facts, else 256 | 6.5% | 1.12 | 33,859 | 17 |
| **16 KB in runs of 12 million and more, else 256** | **3.0%** | **1.04** | **37,354** | **17** |

Small runs are rewritten within minutes, so files there are a steady cost in syncs and deletions. The chosen row costs each keeper
about 1,700 more open files. Fewer, wider shards would save files too, but runs of the largest size are never rewritten, so old and new
would lie apart for good. The effect on a read's wait was not measured.

## What testing found

The random fault test found one bug: a drained keeper left the list before its deletions were synced,
and after a power loss it held copies that nobody would collect. It then passed 600 seeds.

Five faults were planted. The tests caught no file sync, no directory sync, a drop under a replaced
list, and `gone` after one sweep. They missed confirming a put at one copy, since the other copies land
a moment later; a test for that was added, and catches it.
