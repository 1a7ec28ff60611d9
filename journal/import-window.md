# What caps an import, and a wider window that did not pay

## The problem

At [full size](where-the-time-goes.md#the-import) an import took 91 minutes, against an aim of 60, and nothing was full. The guess was that only six slices are rehearsed at once.
On 60 million facts the aim was 1.4 times the rate of `2f0ff918`. **Neither aim is met, and the pipeline is as it was.** The guess was wrong.

## What was kept

The writer now counts what an import's next slice waited for: `varve_transactor_import_STEP_nanoseconds`, for `sender`, `indexer`, `draft`, `storage` and `rehearsal`.
With `varve_transactor_apply_nanoseconds` these come to about the elapsed time, so the next run at full size can name its cap. Later slices that wait for a core count under the step that they had reached.

## Why a full cache costs more

An import with 12,500 open claims and a cache of 80 MB ran once, on four cores.

| | Before the cache was full | At the end |
| --- | --- | --- |
| Families loaded, for 1,000 transactions | 0 | 72 |
| The pool's µs for a transaction | 57 | 70 |
| The serial thread's | 12 | 13 |

The load amends claims that closed two years before, which no cache of that size can hold. By the profile a load costs about 200 µs, in decoding blocks, planning the read and the network. Choosing what to evict is 0.1% of the writer.

## In slow motion

Four cores cannot leave any of eight idle. So [a patch](experiments/import-window/slow-motion.patch) made each piece of work hold its thread five times as long, asleep, with eight threads in the pool.
Reads of storage took 5 ms at the median and appends 6, and both ten times that at p99. The variants took turns in one process, about twice each.

| Slowed five times | Thousand tx/s | µs in the serial stage | Waiting for the sender or storage | For a rehearsal |
| --- | --- | --- | --- | --- |
| As built: 8 MB in flight, 96 slices drafted, 6 rehearsed | 13.3 | 47 | 27 | 2 |
| 16 rehearsed | 13.1 | 52 | 24 | 0 |
| 16 MB in flight, 256 drafted | **17.6** | 51 | 0 | 12 |

That pointed to the window, and to rehearsals that queue behind drafts. [Both were changed](experiments/import-window/wider-window.patch): a window of 16 MB that halves when the writer is full, and drafts on threads of their own.

## On real cores

[Switches](experiments/import-window/switches.patch) took turns in one warm import, on a machine of 32 cores. Each row has three or four stretches of about a second, so differences under a tenth are not safe.
For the first column the writer had eight cores, the same delays, 250,000 open claims and a cache of 600 MB. It loaded 0.18 families a transaction, which is five times as many as at full size. The second had 100,000 open claims and no loads.

| Thousand tx/s | Eight cores, with loads | 32 cores |
| --- | --- | --- |
| **As built (kept)** | **53.0** | **88.2** |
| With 16 slices rehearsed | 50.0 | |
| The wider window alone | 50.9 | |
| Drafts' own threads alone | 51.4 | |
| Both | 50.8 | 83.4 |
| Both, and 24 MB | 45.8 | |
| Both, and 4; 12 slices rehearsed | | 82.6; 63.7 |
| Both, with no forks in the serial stage | 47.1 | 82.4 |
| Both, spinning for the forks | | 78.9 |
| Both, with no prefetching | 44.5 | 88.1 without the serial stage's, 95.1 without the plans' |

- **More rehearsed slices make it slower.** A busy claim is written every few hundred transactions, so more drafts are spoilt in their turn: 15 in 1,000 for 3. Each makes the serial stage append what it has, in a batch too short to fork.
- **The wider window took away the wait for storage,** 2.9 µs of 19, and added 3.5 of waiting for rehearsals. Drafts that are made earlier are spoilt more often, and the writer already used 5.8 of its 8 cores.
  Slow motion had hidden that, since a sleeping thread takes no core from the collector or the network. The window may still pay where the counters show `storage` or `sender`, and cores are idle.
- **The cap is the serial stage,** which was busy for 76% and 92% of the time. [On one thread](experiments/import-window/Micro.java) it takes 1.1 µs to judge a transaction and 8.1 to append it. In a batch that is forked, it waits for the slowest of three threads.

An earlier sweep was lost: one of its switches made the writer fail, and a short trial had shown that unnoticed. It did show that after a failover, an import crawls at a few thousand transactions a second while the new writer warms up.

## Beside 2f0ff918

These ran in turn on that machine, with both changes in. So the kept code should be about 5% quicker than the second column, which was not timed.

| | `2f0ff918` | With both changes |
| --- | --- | --- |
| 59.9 million facts, million a second | 1.55, 1.79, 1.77 | 1.76, 1.50, 1.55 |
| [Highest rate of commits](experiments/commit-tail/flood.py), thousand a second, one run | 36.0 | 39.5 |
| Cores of all roles at 3,000 tx/s, one run of 12 s, side by side | 5.90 | 5.37 |

The host took 0.1 to 1 core meanwhile. [The ratio of 1.25](import-rate.md) came from one run each, and is **not confirmed**: a cheaper indexer does not help while the serial stage is the cap.
All roles' time is 0.91 of `2f0ff918`'s, against an aim of 0.75, and the highest rate 1.1 times, against 1.5.

**The bound on unindexed facts does not limit that rate.** At most 24 MB were unindexed, and the brake starts at 80. Four times the bound gave 47,300 for 40,300, one run each, with the host taking half as much and 26 MB unindexed.
The one connection is near its limit: the writer's thread for it took 19 µs of each 25, and the client's 22. `bin/rivals`, which had stopped at 24,700, was not run again.

## Smaller trials, not kept

| On one thread, one run each, side by side | µs to draft | To append |
| --- | --- | --- |
| As built | 36.1 | 9.4 |
| [Varints read eight bytes at once](experiments/import-window/varints.patch), which [slow a pull](pull-cost.md) | 36.1 | 8.4 |
| With that, one sort fewer and retractions put in order | 34.7 | 8.7 |

## A large deletion

One large transaction is now appended by the same forks as a batch, which left one way to append where there were two. A deletion of 300,000 refs stopped other writes for 0.41 and 0.37 s, and for 0.55 and 0.41 before.
That is within the noise, and the aim of 0.1 is **missed.** The log takes 80 ms. In the serial stage, reading the frame's 900,000 links took 120 ms, and chaining them 85, much of it in first touches of 100 MB.

## The next step

Both the import and the deletion wait for the same work: each frame is walked three times in its turn, for its links, its families and its unique values. A draft could carry all three, worked out beside the serial stage.
