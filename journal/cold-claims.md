# Closed claims and lists, from the relay's own disk and memory

## The problem

One read in twenty is of a closed claim, so the p99 of all claims is about the 80th percentile of those. Each crossed the network twice, and at 2.85 billion facts a quarter of them three times.

This is what a relay would need at 5 billion facts, by arithmetic from [the sizes of the sections](run-format.md). Its default heap is 4.8 GiB, of which 600 MB went to whole extents.

| Part | Size | Did it stay in the relay? |
| --- | --- | --- |
| Manifests, which are the index's only upper level, and filters of claim numbers | Tens of MB | Yes |
| Claim numbers and parties | 150 MB | Only if they came first, since an extent kept its place while it had one read a minute |
| Refs to parties and adjusters; dates | 1 GB; 1.3 GB | No |
| Authors | 7 GB | No |
| Claims | 38 GB | The recently written ones |

Meanwhile a relay's machine of 32 GiB had 17 GiB of page cache with nothing to do.

**Lists were the larger load.** A search by party asked a keeper for each of its closed claims. On a store of 40 million facts that had not been merged, that was 21 messages in 3.3 batches, against 1.4 for a claim and 2.1 for one by date.

## Three ways to remove the second hop

All are estimates at full size. Only the first was built.

| Option | Closed claims with no trip to storage | Cost |
| --- | --- | --- |
| **Copies of segments on the relay's disk** | All with 50 GB of room. About a tenth on a disk of 25 GB, which leaves 7 | Disk, and 26 MB/s from keepers while it fills, which takes half an hour for 50 GB |
| Dividing them among the relays, with peers routing by key | All, at 6.3 GB for each of six relays, besides the 3 GB that each needs anyway | A peer cannot tell that a claim is closed, so two thirds of all its calls would leave its zone. A lost relay's share is cold everywhere |
| Hedging between keepers sooner | None | A hedge at the median lands after the 80th percentile. Only asking twice at once helps, and it doubles the keepers' work and what their page caches must hold |

Routing by key is the runner-up, and only where disks are small. It needs nothing more of relays, since each copies what it is asked for.

Packed families on disk would save decoding, but they are several times larger than the blocks, and go stale with each late write. A segment never changes.

## What was built

**Copies.** A relay copies whole shards, by reads for each byte, and reads them with the keepers' own code. Whole extents in the heap are gone.

- The unit is the shard, because a claim lies in several runs and saves its trip only if all are here. For the same reason, the shards of one batch share its credit.
- Each block's checksum covers its run's stretch of t and digest. So a file of another history is never used.
- A disk that takes over 1 ms is raced against storage.
- The room is half of the least that was free in the last hour or two. The first version used the room of the moment, and by reasoning would have dropped and refetched gigabytes at each save of the cache.

**Columns.** For attributes that lists keep asking for, a relay keeps each run's last value of every first member, in about ten bytes. A column belongs to one run, so it cannot be stale either.
They took 2.7 MB at 30 million facts in one run, and 5.3 MB at 40 million in many. That scales to 450 to 660 MB, of the 900 allowed.

## What each gains

[The experiment](experiments/cold-claims/run.sh) has 30 million facts with the full store's shape, and scales the relay's caches down with it. So 43 MiB of disk stands for 7 GB.
**The store was one run,** where the full one has about twenty, so all figures understate the ranges and the messages.

`run.sh cost` makes one kind of read about closed claims, over twelve keepers. Each cell is batches sent to storage, messages, and KB, for one read. Most batches follow one another.
"Before" and "Both" ran twice, and their messages agreed within 4%. The others ran once.

| Read | Before, `1f96d526` | Columns alone | 43 MiB of copies alone | Both | Both, with room for all |
| --- | --- | --- | --- | --- | --- |
| Claim, with its parties | 1.01, 1.03, 4.5 | 0.96, 0.98, 4.4 | 0.81, 0.85, 3.8 | 0.79, 0.81, 3.7 | 0, 0, 0 |
| The same, by date | 1.07, 1.09, 4.7 | 1.91, 1.93, 4.8 | 0.81, 0.83, 4.0 | 0.83, 0.85, 4.5 | 0, 0.01, 0.2 |
| Totals | 0.98, 1.00, 4.7 | 0.98, 1.02, 4.8 | 0.78, 0.79, 3.8 | 0.77, 0.78, 3.8 | 0, 0, 0 |
| History | 1.96, 6.1, 21 | 1.96, 6.5, 23 | 1.79, 6.3, 22 | 1.79, 6.3, 22 | 0.27, 0.6, 11, still copying |
| Search by party | 1.95, 8.3, 30 | 0.98, 1.0, 1.3 | 1.02, 6.5, 24 | 0, 0.01, 0 | 0, 0, 0 |
| Worklist, years ago | 2.13, 10.3, 60 | 1.16, 8.6, 51 | 1.19, 7.8, 44 | 1.16, 8.0, 42 | 0.13, 0.2, 5 |
| Claims that waited for storage twice | 6% | 0 | 0 | 0 | 0 |

Processor times in those runs were mostly compiling, and varied twofold. In a longer run with room for all, a closed claim cost the relay 260 to 400 µs, and a search by party 280 to 470.

`run.sh mixed` is the standard load at 3,000 reads and 300 transactions a second, with four reading peers and one relay. A proxy adds 2 ms to every round trip, which then takes about 3.
Old and new ran in turn, three times, on a quiet 32-core machine with two clusters side by side. The copies outlasted each run. No read failed, and no answer was wrong.

| Runs 1, 2, 3, in ms | Before | 43 MiB of copies | Before, second cluster | Room for all |
| --- | --- | --- | --- | --- |
| Whole claim p99 | 9.7, 10.8, 11.2 | 9.0, 9.9, 8.3 | 9.7, 11.1, 11.7 | 7.6, 9.2, 6.9 |
| Claim new to its peer, p50 | 5.9, 6.2, 6.1 | 5.7, 5.8, 5.6 | 6.1, 6.4, 6.4 | 3.3, 3.4, 3.3 |
| The same, p99 | 12.6, 15.0, 14.8 | 12.7, 12.8, 10.4 | 12.8, 14.8, 15.8 | 8.0, 9.7, 7.2 |
| Search by party, p50 | 8.5, 10.1, 10.1 | 3.4, 3.6, 3.3 | 9.2, 10.2, 10.6 | 3.5, 3.7, 3.4 |
| Worklist p99 | 20.0, 22.1, 23.3 | 14.2, 15.4, 13.6 | 21.9, 23.0, 25.1 | 11.6, 12.2, 10.8 |
| History p99 | 17.0, 19.6, 23.6 | 16.1, 24.3, 13.6 | 16.5, 20.0, 24.3 | 14.8, 25.5, 11.4 |
| Calls to storage for 1,000 reads | 187, 214, 252 | 68, 69, 67 | 177, 220, 264 | 9, 11, 13 |
| Relay, µs a read | 297, 360, 332 | 274, 282, 226 | 302, 355, 349 | 263, 269, 208 |

By the first table, reads of closed claims themselves explain about 55 of the calls before. So lists were about two thirds.

**The aim of 5 ms is missed at this round trip.** With room for all, own writes have a p99 of 10 to 14 ms, and are the slowest kind of claim. With a small disk, most closed claims still cross the network twice.

## Wrong guesses

- That compressing and caching held up a cold reply. Nothing is compressed there, and caching is 1% of the relay's time. Decoding blocks is 33%, packing the history 8%, and reading the copies 4%. So that path was left alone.
- That any small store would do. In the first, each run's numbers, refs and dates shared a few segments of 4 MB. With 58 MiB of copies, 6% of claims then waited twice, where none had before, and a search by party still took 10 messages.
  The experiment now scales segments down too. A real store with very little room for copies can still be worse off than before, as the dates are with columns alone.

## Not done

- Nothing was run at full size, or with copies that outgrow the page cache.
- After a large merge, the new run is read from storage until it has been copied. That was not timed.
- A worklist of years ago still reads its page's values from blocks, since a column has only each run's last value. A list with fewer than four closed claims reads them whole.
- A closed claim's history takes a second trip, for its authors, unless the disk has room for those.
