# A commit's wake-ups, and the log's deletions

## The problem

In nine-minute runs at the full load, a commit's p99 was 11.4 ms and its p99.9 37 to 96. The aims are 7 and 25, and the yardstick's p99 is 2.8. Commits slowed down for minutes at a time.
The suspects were the relays' saves, the indexer's segments, the growth of the log's file, and collections in the writer or the members.

Both runs below were on an otherwise idle machine of 32 cores, with `009f7bfda`. Each ran once, and passed its audit.

## Seven minutes, traced

[A patch](experiments/commit-wake-ups/timeline.patch) records each sync of the log, and samples the disk and each node's threads.

```sh
testing/bench/slowest.py full --facts 115000000 --seed 41 --warmup 90 --ramp 50 --seconds 420 --dir STORE
```

Of 1.26 million commits the median took 3.0 ms, the p99 13.2 and the p99.9 24.1.

| When a commit fell due | Of all, % | Of those of 7 to 25 ms | Of slower ones | The others' p99, ms |
| --- | --- | --- | --- | --- |
| The host was taking cores | 6.8 | **34** | 12 | 10.9 |
| Two members were in a sync of over 4 ms | 17 | **58** | 68 | 11.2 |
| Of over 15 ms | 0.2 | 1 | **58** | 12.8 |
| A relay was writing | 51 | 62 | 42 | 12.1 |
| A transactor was writing | 33 | 51 | 27 | 11.1 |
| Keepers were writing | 8.9 | 17 | 8 | 12.7 |
| The writer was collecting | 8.0 | 11 | 14 | 13.0 |
| A member was | 1.8 | 3 | 0 | 13.1 |

- **The slow minutes were the host's.** In the six stretches of 10 s in which it took 0.7 to 3.8 cores, the p99 was 13.5 to 21.7 ms. In the last two minutes it took none, and the p99 was 7.6 to 10.5.
- **The relays' saves hardly matter.** The best stretch, at 7.6 ms, was the one in which they wrote most: 307 MB/s. Nor did it show when they freed 720 MB/s, 2 MiB at a time.
- **No safepoint** of the writer, or of the one member that was looked at, took over 3.8 ms.
- **Of the 45 largest groups of commits that took over 20 ms, 21 came as exactly 32 MiB were freed.** That is a trimmed file of the log. The members [take turns](commit-stops.md#members-that-delete-together), but here they share a disk,
  which synced nothing for about 20 ms each time.
- Six more, of 34 to 61 ms, came with 67 to 103 MB written at once. See [below](#what-the-kernel-writes-back). The slowest, of 95 ms, was not explained.

**The sampler made part of what it measured.** It ran on the last core, which also takes the disk's interrupts, and the many syncs of 4 to 5 ms were a tick of the scheduler long. The next run tested that, and `slowest.py` now keeps off that core.
Earlier figures from it, or from `hops.py`, may be too high.

## Switches

[A second patch](experiments/commit-wake-ups/switches.patch) has variants take turns every 0.4 s for 230 s, in the same warm processes. Each row has about 70,000 commits, and the host took next to nothing.
The trace's buffer overflowed in the writer, so only whole waits are given.

```sh
hops.py SAVED VARIANTS full --facts 60000000 --open-claims 200000 --seed 42 --warmup 70 --ramp 40 --seconds 230 --dir STORE
```

| | Commit p50, ms | p90 | p99 | p99.9 | Cores: writer | Members |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 2.2 | 3.8 | 8.4 | 27.6 | 1.18 | 1.24 |
| A busy loop takes 30% of the last core | 2.7 | 6.7 | 10.1 | 14.7 | 1.12 | 1.16 |
| No cache is saved, and keepers write 256 KiB at a time | 2.2 | 3.3 | 7.9 | 19.1 | 1.18 | 1.28 |
| The log is written over zeros, past the page cache | 2.1 | 3.4 | 7.7 | 13.9 | 1.20 | 1.30 |
| The log is not synced, to see the disk's part | 1.3 | 2.2 | 6.5 | 10.7 | 1.51 | 1.36 |
| Two appends in flight | 2.1 | 3.8 | 8.0 | 14.5 | 1.38 | 1.63 |
| **Short time slices** for the transactors' network threads and strands, and the log's threads (kept) | 2.2 | 3.4 | **6.4** | 10.9 | 1.19 | 1.25 |
| Those, and two appends | 2.1 | 3.4 | 6.5 | 9.4 | 1.47 | 1.65 |
| Those, two appends, zeros and small writes | 2.0 | 3.3 | 6.7 | 10.5 | 1.49 | 1.71 |

A row's p99.9 depends on whether it met a deletion, so that column says little.

A thread that wakes on a busy core waits for the next tick, up to 4 ms here, unless its slice is shorter than that of the one which runs. Members' and relays' loops had short slices already.
[Two earlier trials](commit-tail.md) had found no gain for these threads, in crowded runs and in one whose sampler shared the disk's core. Here all three rows with them agree. It needs Linux 6.12.

With 1,000 commits in flight on four crowded cores, in turn, the rate was 21, 15 and 18 thousand a second with this entry's changes, and 19, 16 and 20 without. So no cost shows.

Writing over zeros gains nothing beside short slices, and would change what the end of a file means. So the log's format stays.

## Freeing in steps

A member now takes a trimmed file's name away, syncs the directory, and then shrinks the open file 2 MiB at a time on another thread, as relays do.

- Nothing shrinks until its deletion is durable, so a crash brings back no short file.
- A file that has a second name is only unlinked. That now holds for the relays' and transactors' files too.
- It holds four files at most, and frees others at once. So members still take turns.
- `varve verify` reports damage only in a file that is still there.

Smaller files were passed over: a long tail would have tens of thousands, and each begins with a copy of every ref.

A file of 32 MiB held the disk for 12, 12 and 23 ms when it was freed at once. In steps the longest took 4.9, 2.3 and 2.4, and all sixteen together 26 to 29.

## What the kernel writes back

These machines leave a written page in memory for ten minutes, not the usual half minute. The six bursts came ten minutes after the checkout and the build.
A nine-minute run and its warm-up last just over ten, so all the drivers' records then fell due together on the log's disk, as did the run's copy of the programs, of 210 MB. That fits a p99.9 of 37 to 96 ms which no shorter run showed, but those runs were not traced.

In a small program, writing back 385 MB in 77 files took 0.24 to 0.31 s, during which a log's syncs took up to 68 to 90 ms. `bin/bench run` now syncs the programs first, and the drivers' files one every 50 ms, for any version that it drives. **That is no gain of Varve's.**

## A stop that is left

Two of three later runs of 40 s each had one stop of about 0.15 s, some 150 s into their writes, with the drivers' records in memory. They had none of this entry's changes. An earlier run's copy of the programs would fit, but it was not traced.

The wrong guess was the writer's table of hints, which grows by 250 MB about then, while the heap takes 0.7 ms to grow by each MB. But [a thread that allocates](experiments/large-arrays/GrowingHeap.java) waited at most 9 ms beside such a growth,
or beside one of a gigabyte. In a real writer at 1,000 tx/s, the slowest commits of the two seconds in which the heap grew by 450 MB took 17 and 23 ms.

That writer's first five seconds had waits of up to 1.5 s, on four cores with all the other nodes. **So C159 stays open, for a writer that meets its load cold.**

## What stands in the way

With no sync at all the p99 was still 6.5 ms, against a median of 1.3. What is left is waits for a core, in the peer too, whose threads are not favored, and in the kernel's own threads between a write and its flush.
When the host takes cores, nothing in Varve helps.

## The writer's time for a commit

[Two clusters ran side by side](experiments/commit-wake-ups/writer.py) at 3,000 tx/s, on 16 cores each, and changed sides once.

| µs, three pairs | `dd91c872a` | `009f7bfda`, with the switches' code |
| --- | --- | --- |
| The writer | 338, 355, 353 | 357, 366, 369 |
| Without its compilers | 327, 338, 338 | 345, 344, 347 |

So the fixes cost it about 4%. A crowded pair had shown 30%.
