# A relay's cache as a file that its machine's peers read

## The problem

With 25 peers and their relay on 8 cores, [nothing is hot](relay-cache.md#what-was-found-on-the-way). A call costs about 150 µs in the peer and 200 in the relay,
and a whole claim made about one. Each peer also polled for news every 30 ms, which is 825 calls a second for a machine.

An experiment on `873a1d40` put the relay's cache in a file, from which peers copied with `pread`. It ran once in the density test, after the
design with calls. Each cell gives the faster machine and then the slower.

| | Calls | The file |
| --- | --- | --- |
| Whole claim, p50, ms | 0.94, 1.84 | 0.37, 0.54 |
| p99, ms | 12.0, 11,200 | 5.7, 260 |
| p99.9, ms | 48, 15,900 | 12, 791 |
| Cores of 8 | 4.90, 6.15 | 4.12, 5.24 |
| Requests to the relay for each claim | 1.0 | 0.08, 0.28 |

The slower machine was not steady in either run, and the sharing relay held more closed claims, which flatters its p99. On one busy machine the file halved the
median too, but saved only 6% of a peer's processor time. The experiment had no rules of access, no bounds and no test of torn reads.
What was built in its place has since been [deleted](shared-file-kept.md#deleted-after-all).

## The choices

**Checksums, and no locks.** A reader may be paused or killed at any point, and so may the writer. So nobody waits for anybody: the relay writes the header last, the
peer reads it first, and every piece carries a checksum. A stale piece passes any checksum, so a record must also leave the table before the t of its change shows.

**`pread`, not a mapping.** A mapping counts towards each peer's resident memory, which is promised to stay under 768 MiB. It is called through the foreign
function interface, since an interrupt closes a `FileChannel` for every thread.

**Buckets that hold their records.** The experiment had a table of pointers, a heap of records with its own allocator, and no eviction. Now a bucket is one page of
4 KiB with the records in it, oldest first. That is one read in place of two, and the bound and the eviction come for nothing. The price is that a small store touches a
page for nearly every key: with 212 MiB of families, a file of 30 GiB had 550 MiB in use.

**A hint for a unique value, not its history.** The first version shared each number's history, as the experiment had. That took a fetch for each, and rules for when a
number moves or its attribute loses its index. In the first density test, sharing 1.5 million numbers and parties kept 0.7 of a core and 0.6 of the collector busy for
minutes, on a machine that was already full. A hint is taken from the family as it enters, and the peer checks it against that family, which it was about to read. It
cannot prove absence, so an unknown number costs a call. Parties are born together, so they are now fetched 32 at a time while the claims load. On one noisy
machine with 195,000 families, the time from loaded to warm went from 3.9 s to 0.4 s. All of that store's parties were recent, so it shows the hints alone.

**Free pages are joined.** Pages were reused last in, first out, which is all that a mapped reader needs. After ten times the store had been written, a family of 54
pages lay in 54.0 runs, and so would have cost 54 system calls. The experiment's short runs had hidden this. With best fit, and up to 1/32 of the pages left free, it lies in
2.9 runs with the store 96.8% full. `PagesTest` has the load.

**Only recent dates.** All 230 million instants of the full size would take 1.8 GB on every machine. A date is asked about in a claim's life, so an old one
belongs to a closed claim, whose call finds the date too. The file keeps a ring of blocks, and the peer keeps each block's first instant, so a date is one read. An answer
comes from a single sealed block, which ended the experiment's reliance on `pread` not tearing 8 bytes.

**The news is read by whoever wants the view.** A timer that read the file every 30 ms would have saved the call and kept the wake-up. So a thread that asks for a view
older than 10 ms reads the ring itself, and so does one that presents a newer t. One poll a second remains, since only a call shows that the peer's certificate is still accepted.
A change of schema is rare, and goes by call.

**Room is checked at the start, and taken as it is needed.** A store to a page that a full tmpfs cannot supply kills a JVM. Taking all of it at the start is the plain remedy, but
`varve up` on a machine of 128 GiB would then pin 30 GiB for an empty database. So each part is reserved before it is first touched, and a refusal stops the cache from growing.

**A file with a name.** A `memfd` that is passed over a socket would need no folder, group or sweep, and could never leak. It was not built. A paused peer would keep a dead relay's
11 GiB while the next relay filled its own, and any process that had once held a certificate could keep the descriptor. A named file can be emptied under its readers, and
who may open it is the operator's choice. The peer learns the name and the owner over TLS, so it needs no setting and cannot be led to a file that another user has planted.

## The peer still caches what it copies

[The other way](experiments/small-peer-cache/) gives copies only 4 MiB. Two peers of each kind ran at once, with 160 reads/s each and 30,000 open claims, for 90 s after 90 s of
warm-up. The machine's load average was about 45 on 32 cores, so the times are rough.

| | 96 MiB | 4 MiB |
| --- | --- | --- |
| Whole claim, p50, p99 and p99.9, ms | 0.44, 6.9, 24 | 0.50, 7.3, 16 |
| Cores of the two peers | 0.41 | 0.40 |
| Calls of each, in 180 s | 8,200 | 9,400 |
| Copies from the file | 49,000 | 90,000 |
| Mean pause of each, of 5 or 6, ms | 31, 25 | 22, 16 |
| Most resident, MiB | 559 | 470 |

The small cache has shorter pauses, and a slower median and more calls, since a list is read without one only if its families are cached. The large cache was still filling. Once
it is full, newcomers get a tenth of it, which should narrow the gap in pauses. At real density [the two were level](read-tail.md#a-smaller-cache-in-the-peer).

## How it is tested

`TornReadTest` has one process write a file of 64 KiB as fast as it can while another checks every history, date and piece of news. Each is stopped and killed at random points.
It finds three planted faults: no checksums, a small family that outlives its change, and a record that outlives its family's eviction. The simulation runs the same code on an
array, and finds the second there too.

## Wrong guesses

- That sharing in the background is free. It competes with the peers' compilers for a machine that is full just then.
- That a sweep could take any unlocked file in `/dev/shm/varve-*`. A user's own folder can have that name, so it now takes only what is named exactly as a relay names it.

## What is left

- A peer with no relay on its machine gains nothing.
- Lists and the authors of a history still go by call. They are nearly all of the 0.3 calls that an average read of the standard load makes in a store with few cold claims.
- A killed relay's file stays until a relay starts, one of its peers of the same user notices, or `varve down` runs.
- It has run on x86-64 only.
