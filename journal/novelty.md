# Novelty: frames as they arrived, with hash links

## The problem

Every peer takes in every fact, about 75,000 a second, and answers some 160 reads. Whatever is done to a
fact on arrival is done 500 times over, for facts that most peers never read. The transactor uses the
same structure, and reads each frame right after it has appended it, 30,000 times a second.

All figures are from a 32-core virtual machine that was shared and overloaded (load average 35 to 100).
They count the thread's processor time, and still moved by up to 1.7 times between runs.

## Options built

`experiments/novelty` takes the same 15,000 frames of 23 datoms into each. Median of nine, two runs.

| Novelty | ns a datom | Live bytes a datom |
| --- | --- | --- |
| Frames and links in primitive arrays | 84 to 98 | 52 to 72 |
| Decoded datoms, chained in a concurrent hash map | 429 to 437 | 148 |
| Decoded datoms in four skip lists | 4,146 to 4,543 | 166 |

Frames and links won. The 72 bytes came after chunks began to grow: the last one is partly empty.

## How it works

- A family gets one link a frame, to its stretch of the frame. An indexed value gets one, a ref two (by
  attribute and value, and by target), and a transaction's entity one. Each further 1,024 members get their
  own too, so a giant family can be read by slice at no cost to an ordinary one.
- A link's hash comes from the encoded bytes. Only decimals and tuples are decoded, to drop their scale.
  Readers check the datoms that they find, so a collision costs only time.
- Links and frames live in chunks, which are dropped whole. A reader names a stretch of time and takes no lock.
- When an attribute in use gains an index, novelty is linked again. That is a few lines and rare. Recording
  from which t each attribute has links would put a test in every read.
- A scan by attribute sorts that attribute's datoms, a chunk at a time, into a cache bounded in bytes. EAVT
  scans merge the frames, which are already in that order.
- `Db.with` links its frames the same way, in a novelty of its own.

## What following costs

`DbBenchmark follow` appends 15 frames every 5 ms and adopts a root every 3 s. A third of the claims that
are written are cached, and have to be extended before their novelty goes.

| | Share of a core |
| --- | --- |
| Appending | 1.1% |
| Extending the cache | 0.8% to 1.2% |

That is about 2%, where the aim was 1.5% and the limit is 3%. Receiving and checksumming the frames is
not included. On the writer's pattern (a lookup, a current value, the next member and the append, with
nothing prefetched) a transaction takes 15 to 16 µs of the 33 that it may.

## Wrong guesses

- An append costs 160 ns a datom at the real pace and 90 ns back to back, probably because the processor's
  caches go cold between batches. Only the paced figure is honest.
- The first chunks all had one size, and a head was a bare link number. The transactor mostly looks up values
  that are absent, so it probed every chunk and followed a link for each occupied slot: that was 56% of its
  applying thread. A head now carries spare bits of the hash, and a new chunk is a third the size of those
  before it, up to a cap. The gain was not measured apart.
- The first sweep asked the cache about every link, 28% of its time. A peer never looks up retry keys or
  most refs, so the sweep now skips attributes that have never been cached.
- The first `with` kept a plain list and filtered it on every read, which made checks on a large
  transaction quadratic.

## Reasoned, not built

Linking an attribute only once somebody has asked for it would drop about two links in three on a peer,
and would be the next thing to try for the 1.5%. It was left because the first lookup of each attribute would
stall the appender while all novelty is linked again, and a standby would pay that for every unique attribute
just as it takes over.

## Bounds that did not add up

With both indexers frozen under load, a peer fell up to 10 s behind and 457 of 38,739 reads failed.
Every part of a peer was bounded, but the bounds summed to more than its 416 MiB heap: 128 of families,
64 of blocks, 40 of filters, 24 of views, 80 for reads in progress, and up to 192 of novelty. That the
collector was thrashing is reasoned from this sum, and was not observed. Novelty beyond 32 MiB now takes
its memory from the family cache and gives it back. A test shows the cache shrink and grow. The
benchmark has not been run again.
