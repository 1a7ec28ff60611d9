# Files that a machine's peers share

A relay keeps its cache in a file, and the peers on its machine copy histories out of it with `pread`. A whole
open claim then needs no call, as of any date. **This beat the shipped read path in the density test.** It is
not shipped, because it lacks the tests and the access rules listed [below](#what-shipping-needs).

`shared-files.patch` applies to commit `873a1d40`. Set these in `VARVE_JAVA_OPTS`:

| Option | For | Effect |
| --- | --- | --- |
| None | | The shipped read path |
| `-Dvarve.shared=/dev/shm` | Relays and peers | Shared files, in that folder |
| `-Dvarve.bench.cache=3145728` | The benchmark's drivers | A peer with next to no cache |

The folder must have room for the relay's `--cache` and about 1.5 GiB more. The relay logs "Shared the small histories"
when it has filled the file. A relay that stops cleanly deletes its file, and one that starts deletes its predecessor's.

## The design

| Part of the file | Holds | Size |
| --- | --- | --- |
| Header | A t up to which everything in the table is complete | 8 bytes |
| Table | For a key's hash, its record's place and CRC-32C | 128 MiB |
| Records | A held family's pages, with each layer's last t and CRC-32C. Or a whole small history, such as a claim's number or a party | Up to 1 GiB |
| Dates | The instant of each transaction, under three levels of index | 8 bytes for each |
| Pages | `FamilyStore`'s pages, which no longer lie in private memory | `--cache` |

- **The relay writes t last, and a peer reads it first.** So whatever the peer then finds in the table is complete up to that t.
  A paused or dead relay's file stays right up to its t, and a read at a later t is a miss.
- **The checksums form a chain** from the table to the record to each layer. A reused or half-written page is a miss, and so is
  a stale record, although it is whole. A miss makes the usual call.
- **Each start makes a new file**, named for the database and the relay, and entries go before a jump's t shows.
  So the header needs no incarnation or generation. The old file is cut to nothing, so that peers do not keep its memory.
- **Small histories are dropped when they change**, before t moves, and shared again once a peer has called for them.
  A background task shares the unique values and the referred families of each family that enters the store.
- **The peer still caches and merges.** It copies only the layers that it lacks, and learns its t from the news.

Lists, authors, cold claims, waits for an own write and polls for the news still go by call.

## The density test

Two 8-core machines, each with 25 peers at 160 reads/s and default flags, at `873a1d40`. Each variant ran once, the shipped one first.
Each cell gives the faster machine and then the slower. No answer was wrong.

| | Shipped | Files |
| --- | --- | --- |
| Whole claim, p50, ms | 0.94, 1.84 | 0.37, 0.54 |
| p99, ms | 12.0, 11,200 | 5.7, 260 |
| p99 of the slower machine's last six 10 s windows, ms | 8.7 to 16 | 4.1 to 6.0 |
| p99.9, ms | 48, 15,900 | 12, 791 |
| Cores of 8 | 4.90, 6.15 | 4.12, 5.24 |
| Requests to the relay for each claim | 1.0 | 0.08, 0.28 |
| Claims from storage | 3.9%, 4.2% | 2.7%, 2.9% |

- The slower machine was not steady in either run. The shipped peers had a backlog from compiling, and the sharing relay was still loading for the first 85 s.
- The sharing relay held more closed claims (1.16 million families in 9.8 GiB), so fewer reads went to storage. That flatters its p99.
- Only 1.5 GiB of a machine's 32 was left with files.
- A peer at this commit caches 32 MiB of what relays send. Later commits give it 96 MiB, which may narrow the gap.

## On one busy machine

These ran on 8 cores of a machine whose load average was 40 to 105 on 32, so times are rough. The patch was on `a45c037c`.
The store had 20,000 open claims in 11 to 16 million facts, so few claims were cold. Each reader made 160 reads/s of the standard mix.
One further driver wrote 300 tx/s. Processor time is from `/proc`, without the compilers' threads, and a peer's includes its driver.

| | Shipped | 3 MiB cache | Files |
| --- | --- | --- | --- |
| **One run each: five readers, 100 s of warm-up, 40 s timed** | | | |
| Whole claim, p50 and p99, ms | 1.02, 6.7 | 1.10, 6.5 | 0.45, 5.1 |
| Peers, µs a read | 754 | 795 | 759 |
| Relay, µs a read, with its feed and the writer's calls | 508 | 624 | 458 |
| Both | 1,262 | 1,419 | 1,217 |
| **Two runs with two readers of each kind at once: 150 s and 60 s** | | | |
| Peers, µs a read | 727, 778 | 739, 790 | 681, 729 |
| Calls for each read, without polls and own-write waits, in the first | 1.07 | 1.25 | 0.32 |

A read made about 7.5 `pread`s, to copy 1.9 histories and to look up dates. Files halve the median wait and remove 70% of the calls.
They save only 6% of a peer's processor time here, which is less than the cost of a call had suggested.
The shipped peer's cache saves just one call in seven.

With the relay paused 13 times, then killed and started again under load, no answer was wrong and no read failed. Every value was checked.
The peers moved to the new file, and the old one held no memory. A run with `--losses --kill` also had no wrong answer, but
the machine was overloaded before its first fault, so its waits say nothing. `ThreadedRelayTest` passes with files on.

## What shipping needs

- **Access.** The file bypasses certificates and their revocation, for anyone in its group. It needs a folder for the relay's user
  and group alone, a check of its owner by the peer, and an operator's explicit choice.
- **Tests of its own.** The simulation cannot see a torn read. Stop real processes on both sides in mid-write, with a tiny store, and plant faults to show
  that the tests find them. The code must also reach files through `Host`, and pass Error Prone, which it does not yet.
- **Room taken at the start.** The file is sparse, so a full folder crashes the relay. Containers often give `/dev/shm` only 64 MiB.
- **Bounds.** Small histories are never evicted, and once records fill their 1 GiB, families stop being shared too. Dates grow by 2 GB a day
  at 3,000 tx/s. The table has one size. A peer keeps one descriptor for each start of its relay.
- **A quicker start.** The relay says that it is warm before the small histories are shared. After a change of schema they come back only on demand.
- **A long run.** Pages are 512 bytes, and each break between them costs a `pread`. A freshly loaded store has few breaks, and an old one was not measured.
- **Other processors.** It ran on x86-64 Linux only. Dates have no checksum, and rely on `pread` not tearing an aligned 8 bytes.

It does nothing for a peer that has no relay on its machine.
