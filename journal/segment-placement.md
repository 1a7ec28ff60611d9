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

## Hedges (simulation only)

The delay tracks the 95th percentile of replies, from 2 ms up, with a budget of one hedge in ten
messages. A keeper that falls silent is charged once, not once a message, or a frozen node would empty
the budget just when it is needed. With round trips of 0.6 to 1.8 ms, the first read after a freeze takes
under 5 ms and the next 300 under 2.5 ms. If the budget is already spent, that first read waits 200 ms.

## What testing found

The random fault test found one bug: a drained keeper left the list before its deletions were synced,
and after a power loss it held copies that nobody would collect. It then passed 600 seeds.

Five faults were planted. The tests caught no file sync, no directory sync, a drop under a replaced
list, and `gone` after one sweep. They missed confirming a put at one copy, since the other copies land
a moment later; a test for that was added, and catches it.
