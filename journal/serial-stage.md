# The serial stage, and a commit's hand-overs

## The problem

Five billion facts in 40 minutes allows 10.5 µs a transaction. A commit took 2.3 ms at the median, where a sync and two round trips take 0.7.

In a profile of an import on five cores, the serial thread was 13% of the writer. Of that, appending to the summary and novelty took 55% with its prefetching, judging 25%, and encoding for the log 13%.

## Imports

- **Handing over.** The committer's own thread encodes and sends a group of over 32 KiB. This [showed no gain](import-prefetch.md) on crowded cores.
- **Forks.** A draft that stands reads nothing, so its frame can wait. Up to 128 are then appended together: novelty, the families and the tables of values, each on a core. The serial thread does
  any part that no other has begun, so full cores cost nothing. A transaction that is judged again has the frames appended first.

[`variants.sh`](experiments/serial-stage/) ran each of these three times in turn, on an idle machine of 32 cores, with 59.9 million facts and 100,000 open claims. Times are µs a transaction, after the first 40%.

| | Million facts/s, whole run | Elapsed | Serial stage | Its thread's processor time | Whole writer | Both indexers, whole run |
| --- | --- | --- | --- | --- | --- | --- |
| `8a3900f3` | 1.12, 1.45, 1.41 | 17.9, 16.5, 16.7 | 11.0, 10.3, 11.1, without sending | 11.7, 10.9, 11.6 | 81, 74, 76 | 173, 117, 114 |
| `1ef1ca33` with neither | 1.53, 1.61, 1.73 | 15.4, 14.7, 13.0 | 15.0, 14.1, 12.7 | 13.1, 11.7, 11.4 | 71, 66, 64 | 145, 152, 104 |
| Handing over | 1.74, 1.74, 1.74 | 12.2, 12.3, 12.4 | 11.6, 11.6, 11.6 | 10.6, 10.4, 10.5 | 67, 71, 69 | 138, 139, 143 |
| And forks (kept) | 1.86, 1.82, 1.91 | 11.5, 11.2, 11.1 | 10.7, 10.4, 10.3 | 7.0, 7.0, 6.7 | 76, 75, 73 | 147, 141, 130 |

**A wrong guess.** Forks were expected to halve the stage. Its thread works a third less, but waits 3.4 µs a transaction, presumably for the other two. They gain 9%, for 9% more processor time.
Ordering the next frames while the last are appended would remove that wait, and is the next step.

Three smaller changes are in every row but the first, and were not timed apart. The writer remembers which attributes have no predicates, which was 3% of its profile. A flush reads its scattered rows ahead.
The indexer reads the log's next batch while it hashes the last. On five cores, one run each with the first two took the indexer from 122 to 117 µs, which is within the noise.

At 11.2 µs the full size would take 43 minutes, by arithmetic, **if** merges and 500,000 open claims cost nothing. An earlier import lost a fifth to merges. A writer with 8 slow cores is limited by those, and gains little.

**Neither the writer's nor the indexer's time was halved.** Both profiles are flat.

| Writer | % | Indexer | % |
| --- | --- | --- | --- |
| Rehearsing | 18 | Encoding blocks, with zstd | 16 |
| Compiling, in a run of 100 s | 18 | Compiling | 17 |
| The serial stage | 13 | Decoding them again, digests and statistics | 15 |
| The collector | 12 | Merging sorted rows | 16 |
| Decoding and parsing | 11 | Sealing the log | 9 |
| The network | 9 | Sorting | 8 |

## Commits

- **No hand-over in the writer (kept).** While under 32 KiB of requests are unanswered, the thread that read one prepares it, and applies its draft if the serial stage is idle. Whatever would block goes to another thread as before.
- **[Filler](experiments/serial-stage/filler.patch) (left out).** The journal grew by up to 512 KiB at a time, and entries were written over that. The filler was not zeros, so that a zeroed sector still counted as damage.

These had 3,000 tx/s for 10 s, with 5,000 open claims. Two clusters ran at once, on 16 cores each and **one disk**: the first two rows together, and the last two.

| ms | p50 | p99 | p99.9 | Both transactors' cores |
| --- | --- | --- | --- | --- |
| `8a3900f3` | 2.26, 2.24, 2.21 | 8.5, 9.4, 8.1 | 19, 24, 18 | 1.94, 1.98, 1.94 |
| `1ef1ca33` with neither | 2.00, 1.91, 1.90 | 7.0, 7.3, 7.3 | 16, 27, 18 | 1.79, 1.80, 1.77 |
| Filler | 2.27, 2.13, 2.38 | 8.8, 8.1, 7.8 | 14, 12, 11 | 1.92, 1.84, 2.01 |
| Filler, and no hand-over | 2.21, 2.13, 2.26 | 8.0, 7.8, 8.2 | 12, 12, 13 | 1.72, 1.71, 1.81 |

Saving two hand-overs gained up to 0.12 ms, and 43 to 67 µs of processor time a commit. Filler made the median and the p99 worse in every run, and only the p99.9 better. Why was not found:
[in a loop](experiments/serial-stage/syncs.py) on a busy disk, a sync over filler took 673, 803 and 820 µs against 764, 912 and 935. Six journals on one disk may hide a gain that a disk each would show.
It also complicates what counts as damage, so it was taken out. What was kept, no hand-over without filler, was not timed. PostgreSQL's 1.0 and 2.6 ms are **missed**.

Syncing on a member's network thread was not built. A slow disk would then hold up the writer's beats.

## Stops of commits

C159's cause is still not found. One stop at 500,000 open claims lasted 244 ms, all of it waiting for the log. The writer was not saving its file, its timers were on time, and no member logged a slow sync.

The guess was the file's writes or deletions. But [beside 320 MB being written and deleted](experiments/deleting-files/neighbours.py), the longest sync took 18 ms. The file stays, since a cold writer is not shown to do without it.

A member did not count the time that an entry waited behind another sync, or behind a deletion. It now logs the whole wait from 100 ms, with the offset, which is 0 for a new file.
