# The format of runs

## The problem

Four orders of 5 billion facts must fit in about 20 bytes a fact. A cold claim must cost two round
trips and few bytes, since a storage node sends only about 145 MB/s. A peer has 64 MiB for metadata,
which rules out a directory of blocks. The transactor asks about several new unique values for each
transaction, and nearly all are absent.

The layout itself is described in `dev.varve.index.run.format`'s `package-info` and `BlockFormat`.

## How it was measured

`experiments/run-format/RunBench.java`, on the first 750,946 transactions of the standard load scaled to
20 million facts: 19.6 million datoms, counting retractions and each transaction's instant, author,
user and random UUID key. Sizes include both keys of each block and 12 bytes for storage's framing.
Storage was in memory, so no figure includes a network or a disk.

The 32-core machine was shared, at load averages of 20 to over 100. Sizes and block counts repeat. Times
vary by up to 2x, and the first run in a JVM takes two to three times the CPU of later ones.

## What it comes to

| Bytes a datom | One run | 98 flushes of 200,000 |
| --- | --- | --- |
| EAVT | 6.43 | 7.15 |
| EAVT, transactions' entities | 1.22 | 1.22 |
| AEVT, live + retired | 2.93 + 0.51 | 4.13 + 0.11 |
| AVET | 1.73 | 1.94 |
| VAET | 0.37 | 0.56 |
| Filters | 0.26 | 0.26 |
| Manifests | 0.00 | 0.04 |
| **All** | **13.44** | **15.41** |

| Work, warm JVM | Million datoms/s | CPU a datom |
| --- | --- | --- |
| One run of 19.6 million | 4.9 at a load of about 45; 2.9 at 75 to 90 | 2.7 µs |
| Flushes of 200,000, one after another | 1.2 (170 ms each) | 2.0 µs |
| Merging 8 runs, on half the cores | 6.6 | 1.6 µs |

The 98 flushes made 100 files.

| A read with nothing cached | Blocks | Bytes | Time to decode |
| --- | --- | --- | --- |
| Claim number, 1 run | 1.00 | 3,425 | 46 µs |
| Claim number, 8 runs | 1.01 | 3,933 | 64 to 91 µs |
| Family (405 datoms on average), 1 run | 1.87 | 6,354 | 107 µs |
| Family, 8 runs | 3.94 | 13,843 | 262 µs |

Each is one round trip. Time is for the same read from the block cache, up to built datoms.

At full scale, steps between entities and between t's are larger, and a claim's transactions spread over
more runs. That should add 2 to 3 bytes a datom. It is reasoned, not measured.

## Options tried

### Block size

| `blockBytes` | Stored EAVT block | Bytes a datom | Bytes for a cold claim: number + family | Decoding a number's block |
| --- | --- | --- | --- | --- |
| 32 KB | 11,522 | 11.60 | 12,680 + 14,086 | 150 µs |
| 16 KB | 6,202 | 12.31 | 6,524 + 8,851 | 82 µs |
| **8 KB** | 3,420 | 13.44 | 3,425 + 6,354 | 49 µs |
| 4 KB | 1,934 | 15.16 | 1,871 + 5,151 | 35 µs |

The first guess was 16 KB, because a sum on paper gave 22 bytes a fact and size looked like the tight
limit. It is not, so the slack went to reads: 8 KB sends 36% less for a cold claim. 4 KB would save
another 28%, but doubles the blocks that storage nodes index and uses most of the margin for full scale.

Transactions' blocks are a quarter of the size, 842 bytes stored, because a history reads scattered ones.
Blocks of values and of small families were later cut the same way: see `read-path.md`.

The sizes were later compared under the standard reads, with caches, by the [sweep](tiering.md#fan-in) at a fan-in of six.

| `blockBytes` | Stored bytes a datom | A claim: rounds | Messages | KB | µs | Any read: KB | µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 KB | 20.0 | 1.63 | 2.44 | 3.2 | 268 | 11.7 | 756 |
| 4 KB | 17.0 | 1.49 | 2.16 | 3.6 | 275 | 14.5 | 812 |
| **8 KB** | 15.1 | 1.34 | 1.83 | 4.6 | 323 | 20.3 | 967 |
| 16 KB | 13.7 | 1.20 | 1.56 | 6.6 | 370 | 31.2 | 1,169 |
| 32 KB | 12.8 | 1.11 | 1.42 | 10.7 | 452 | 51.8 | 1,501 |

No size wins on every count. Large blocks save messages, probably because they bring neighbouring parties along, and cost
decoding on every miss. [Reading around](fetch-storm.md#reading-around) gets the first without the second, so 8 KB stays.

### Compression, at 8 KB

| | Bytes a datom | Decoding a family |
| --- | --- | --- |
| Columns and deltas only | 24.45 | 60 µs |
| zstd 1, only on columns of 600 bytes or more | 15.69 | 111 µs |
| zstd 1, all columns in one frame (`one-frame.patch`) | 14.43 | 112 µs |
| **zstd 1, each column alone** | **13.44** | 107 to 131 µs |
| zstd 6, each column alone | 13.18 | 120 µs |

One frame was expected to decode faster, with one native call in place of up to ten. No difference showed
through the noise, and sharing one entropy table costs 7%. Level 6 saves 2% and took a third more CPU
in one cold run each. LZ4 and trained dictionaries were not tried.

### Long values in AEVT

Keeping them there costs 16.84 bytes a datom against 13.44. So values above 36 encoded bytes are
pointers into EAVT. This also keeps a transaction's UUID key out of AEVT; its instant and author cost
little there as deltas and repeats, so they need no special case. The price is one more round trip for
each batch when a query scans such an attribute, and more bytes, since it reads EAVT's blocks.

A pointer is a value's place among its ties, nearly always 0. A hash would let merges pair pointers,
but costs 8 bytes that do not compress, or risks a collision at 4.

### Sorting

Comparison sorts over rows in log order took 4.0 µs of CPU a datom for the whole write
(`comparison-sort.patch`), and a profile put the time in loading the rows to compare. Frames are
already in order of time, so stable radix sorts by attribute and entity give EAVT and AEVT. With the
rows then copied into AEVT order, the write takes 2.7 µs. On the loaded machine wall time hardly moved.

## Format 2

It adds two lists to the manifest, both only to save reads: the range of entities that each attribute has in the run, and the
common values whose holders are stored as bitmaps. A manifest of format 1 reads as having neither, so no run is rewritten. Blocks
are unchanged, but those that lists seek in AEVT and VAET are cut smaller. [Lists](lists.md) has the reasons and figures.

## Decided by reasoning, not measured

- **Blocks tile their keys.** A block's last key is the next one's first. So a reader with no
  directory can prove that cached blocks cover a range, notice a block missing from a reply, and find
  the last datom before a key with one request.
- **Keys only need to be monotone.** They are cut at 160 bytes, and rows are then checked against the
  real bounds. Values that share a longer prefix cost more blocks, never a wrong answer.
- **Every block is decoded before it is stored.** Digests, order checks, the bitmap, filters and
  statistics come from the decoded rows, so a bug in the encoder fails the job.
- **Only adjacent pairs retire.** That needs one row of look-ahead, however large an entity is. It finds
  every pair in AVET and VAET. In AEVT it leaves long values and many-valued attributes live. Pairs that
  span two runs stay live until those merge, and an as-of read inside a run reads its retired section.
  There is no snapshot of what is live in a large run.
- **Bloom filters at 16 bits**, in groups of one cache line. They pass about 0.1% of absent values, which a
  test checks. A binary fuse filter is smaller, but must hold every key to be built, and a
  Bloom filter fills from many merge workers at once. With 25 runs, 2.5% of new keys still cost a
  fetch. 842 million unique values take 1.7 GB in the transactor, and 12 million claim numbers 24 MB in a peer.
- **No read waits for a filter.** Without one it asks every run in the same round trip. A peer loads a
  filter after one such read for each 32 KB of it, so 500 cold peers do not fetch 12 GB before their
  first answer, and one look-up of a child's key does not pull in a gigabyte. A transactor preloads.
- **Shards of 4,096 families**, about 10 MB of EAVT at full scale. A range with under 256 KB in a run shares
  a segment with its neighbours, away from its node. A cold claim is then one message for its dense runs, and up to one more for
  each small or sparse one. Putting all small runs on one shard would save messages and make one node hot.
- **Small caches of its own, not Caffeine.** Blocks are found by the key below, which needs a sorted
  map, and eviction must replay from a seed. Scans bypass the cache after their first request.

## What went wrong

- A merge at first left a newly indexed attribute out of AVET if its older datoms did not fit in memory.
  That dropped the index of the newer runs too, for good. It now sorts in bounded passes over AEVT, which
  is quadratic: each pass gives about a million datoms. An external sort would suit attributes with tens of
  millions in one run.
- The counters of common values paired two walks over one hash map, whose order need not agree.
  That could only have spoiled estimates. It was found by reading, and a test now has one common value among thousands.
