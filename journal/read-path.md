# The read path: what a miss costs, and who gets the cache

## The problem

The 99th percentile of a whole-claim read is a cache miss. A cold claim took three fetches in a row: its number,
its family and its parties. The baseline had also seen 42 KB in a storage request, where 14 were expected.

`bin/bench caches` replays the standard load to several peers side by side, over real runs in memory: 20,000 open
claims, 864,000 transactions, a root every 9,000, and caches cut to the same 1/25 as the open claims. Each peer
makes about 17,000 counted reads, and every answer is checked. The tables below are single runs. They give counts
and no times, because the machine was overloaded. The store is 1/250 of full size, which flatters any
cache of claim numbers.

## Small blocks where few rows are wanted

A profile put nine tenths of a fetch's processor time in decoding blocks. A claim is small in most runs that
hold it, so it paid for a whole block of other claims in each. A block now ends at a family once it is a quarter full,
and blocks of values are a quarter of the size.

| | KB a read | Block requests a read | Reads of three fetches |
| --- | --- | --- | --- |
| Blocks of 8 KB | 12.5 | 3.10 | 21% |
| Cut small | 5.0 | 3.35 | 28% |

The runs then took 13.6 bytes a datom. `run-format.md` has 13.4 for the old blocks, as one run and with retry keys, so
the price is only roughly known. Bytes fell and fetches rose: a large block had been a prefetch of neighbouring parties.

Cutting alone would have wasted a block on every read. Blocks tile their keys, so the block before a family
reaches its first key and is fetched too. A block that starts a family now starts at a key between the two families.

## Family cache against block cache

The surprise was that blocks alone beat the design. Compressed blocks are four times as dense as packed histories,
and one block serves many parties or numbers. In the default peer, claims' blocks flowed through the small block
cache and pushed those out, although the family cache held the claims anyway. So a fetch now takes the blocks of a family of 16
datoms or more out of the block cache.

| Families / blocks, MiB at full size | Claims' blocks | Requests a read | KB | % of reads with 0, 1, 2, 3+ fetches |
| --- | --- | --- | --- | --- |
| 160 / 32, as it was | Kept | 3.36 | 5.0 | 39, 10, 23, 28 |
| 192 / 0 | | 3.97 | 5.5 | 39, 6, 5, 50 |
| 128 / 64 | Kept | 2.99 | 4.7 | 40, 14, 29, 18 |
| 64 / 128 | Kept | 2.43 | 4.1 | 39, 27, 26, 7.7 |
| 0 / 192 | Kept | 2.06 | 3.6 | 37, 40, 20, 3.3 |
| 160 / 32 | Dropped | 2.48 | 4.1 | 44, 25, 25, 6.8 |
| **128 / 64** | **Dropped** | **2.01** | **3.8** | **46, 53, 1.6, 0.2** |
| 96 / 96 | Dropped | 2.09 | 4.0 | 43, 55, 1.6, 0.2 |

Both caches stay. Blocks alone need two or more fetches thirteen times as often as the chosen split, and decode
on every hit. The losers are in `experiments/cache-split`. [shared-cache.md](shared-cache.md) repeats the comparison at full
scale, with a cache shared by a machine's peers. `bin/bench storm` has since replaced `bin/bench caches`.

The third fetch is now rare, not gone. It needs the parties to fit in 64 MiB, and a peer to have met them: by
arithmetic, 2 million parties about fill it, and take many minutes to meet at 160 reads/s. A claim on a
fresh peer still takes three. Hints in the index, as `family-cache.md` describes, remain the way to two.

The larger block cache made its lock matter: network threads waited 18 ms behind readers to put blocks in.
Finding now takes no lock, and eviction gives a second chance in place of strict order. The table is from before that.

## A hit

A profile of cached pulls put a third in reading varints and skipping bytes, on the way through an attribute's revisions.
A group now says where its last entry starts, one-byte varints have a short path, and plain values go into the row
without a `Datom`. A pattern given as lists and maps was parsed and resolved on every read, and is now remembered.
Large claims read at 13,400 and 17,100 a second (now and as-of) before these changes, in a run with 15,000 claims
on 16 cores. `docs/performance.md` has today's figures. The changes were not timed one by one.

## Absent values

A unique value that every loaded filter rules out is answered with no fetch and no cache entry, because the
transactor asks about 3.5 of them a transaction. The price showed at once: a child's key is no longer cached
at birth, so the first look-up after a flush is a fetch, and such fetches were over half of the rules' time in
the replay. That is one reason why blocks of values became smaller.

## HTTP

A cached pull is now tried on the network thread, and made again on a virtual thread if it would wait or passes
1 MiB (`Hurry`). Names are kept encoded, and instants are formatted by hand. After the first of these, a profile of
small pulls had 37% in system calls, 16% in the pull and most of the rest in JSON and Netty. One caller's round trip
is mostly two threads waking, for PostgreSQL too, so twice its rate is out of reach this way. The gain of each
step was not measured apart.

## Following the feed

A peer that only follows 3,000 tx/s took 15% of a core, where appending had been measured at 1%. By thread, on the
loaded machine: network 5.7%, follower 2.6%, timer 1.2%, compiler 1.2%, collector 0.8%. Each poll wakes three
threads about three times each, and code that runs 67 times a second is slow to be compiled. The pace went from 15
to 30 ms. A read or write that waits still asks at once. Not tried: applying frames on the network thread,
or pushing, which would halve the messages.

## The collector

One run each of `bin/bench run --warmup 30 --seconds 30 --peers 6 --reads 960`, on an idle 32-core machine.

| A peer's collector | Whole claim p99, ms | p99.9 | Cores of all drivers | Peak MiB |
| --- | --- | --- | --- | --- |
| G1 with a goal of 5 ms | 7.1 | 13.2 | 4.2 | 577 |
| G1, fixed heap, 64 MiB young, no ageing | 6.1 | 13.4 | 3.8 | 580 |
| Generational Shenandoah | 5.4 | 10.6 | 5.6 | 610 |

The first stays, for want of evidence. Single runs cannot tell the first two apart, the third costs a third more
processor time, and neither of the others has met giant reads on full caches. This is the next thing to measure.

## The comparison's own mistake

PostgreSQL first loaded at 1,300 tx/s, a sixth of its rate. Its one writing statement had been planned on empty
tables. The harness now analyzes after the first 5,000 transactions.
