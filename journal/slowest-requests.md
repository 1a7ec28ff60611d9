# The slowest hundredth of commits and claims

## The problem

On one idle machine, the commit p99 [went from 12.5–17.5 ms to 13.9–39](read-path-measured.md), and nobody knew why. The whole-claim p99 was 7.3 to 10.9 ms, where the aim is 5.

`testing/bench/slowest.py` runs the benchmark, and samples each process's writing, processor time and pauses. It then counts what was going on when each request fell due.
That shows what goes together, which is not yet a cause.

```sh
testing/bench/slowest.py full --facts 70000000 --open-claims 300000 --warmup 80 --ramp 35 --seconds 45 --dir STORE
```

Two builds ran in turn on an idle 32-core machine, three times each. They differ only in the pacing described below. They shared one store, which grew with each run, and the relays' copies of segments were deleted before each.
The store is smaller than in the earlier runs and the warm-up shorter, so **the claims' figures are worse than those, and do not compare with them.** No read failed, and every audit passed.

## Commits wait for the relays' saves

A pair such as 92/58 is a share of the slowest hundredth, and then of all, in percent.

| | Before: 1 | 2 | 3 | Paced: 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| A relay was writing | 92/58 | 5/9 | 99/53 | 93/63 | 16/13 | 99/100 |
| A transactor was writing | 65/10 | 37/7 | Under 2 | 54/35 | 33/32 | 46/42 |
| Keepers were writing | 29/8 | 21/8 | 43/8 | 75/13 | 23/7 | 55/6 |
| Commit p50, ms | 3.6 | 3.4 | 4.0 | 3.8 | 3.1 | 4.5 |
| p99 | **34.7** | 15.5 | **35.5** | **24.4** | 12.6 | **20.9** |
| p99.9 | 65 | 28 | 65 | 44 | 24 | 40 |
| Longest | 108 | 41 | 80 | 58 | 39 | 52 |
| p99 while no relay wrote | 15.2 | 15.7 | 15.4 | 15.1 | 12.5 | Too few |

A relay's saved cache had 1.4 to 2.0 GB, and its copies of segments only 150 to 250 MB. So a run in which relays wrote for half of the time is one that caught their saves. On one machine, all three save to the log's disk.
A save comes every 100 s, so a timed half minute catches it by luck. The earlier build saved in the same way. So its better p99 may have been that luck, but it was not run again.

**What was built.** `PacedFile` syncs each MiB that it writes, frees an old file 2 MiB at a time, and rests twice as long as it works. It replaces three rules: a relay's save synced each 4 MiB and rested, a transactor's
synced each 8 MiB and did not, and a copy of a segment was synced whole. The three uses were not timed apart, but the second pair of runs had no save by a relay.

[A small program](experiments/slowest-requests/beside.py) shows the two halves apart, with a file of 512 MiB on a disk that other work shared. The file system discards what it frees.

| A log's append, in three runs | p50, ms | Longest |
| --- | --- | --- |
| Beside nothing | 1.7, 1.1, 1.5 | 18, 19, 18 |
| Deleting at once | 51, 27, 32 | 147, 89, 85 |
| Deleting in steps | 1.7, 1.6, 1.3 | 138, 18, 17 |
| Writing by 8 MiB | 3.0, 2.4, 2.0 | 28, 89, 24 |
| Writing by 1 MiB, with rests | 1.9, 2.2, 1.3 | 105, 61, 263 |

The longest waits beside small writes were worse here. Those runs last longer and so meet more of the other work, but that is a guess.

**What it costs.** A transactor's save of 115 MB takes about 4 s where it took 0.7, and one of 334 MB takes 11 s for 1.6. They take a fifth and two thirds more processor time. A restart therefore replays a few more seconds of the log.
So a process's first save takes no rests. That was added after these runs. A relay's save also lasts longer, and the median commit was slower in the two runs that had one.

**The aim of 15 ms is still missed while relays save to the log's disk.** Three relays write 40 to 60 MB/s on average. Saving less often would slow a restart, and a relay on its own machine does not touch the log's disk. So that was left.
Keepers still write and delete segments without rests, and the log deletes whole files. Shrinking a file that holds real data under a reader could pass for damage.

## Claims wait for cores

| In six runs, with a p99 of 8.8 to 17.9 ms | Of the slowest hundredth, % | Of all, % | The p99 without them is lower by, ms |
| --- | --- | --- | --- |
| The peers' 14 cores were over 85% busy | 42 to 90 | 11 to 49 | 1.5 to 9.0 |
| Its relay was collecting (four runs) | 30 to 49 | 6 to 7 | 1.3 to 2.9 |
| Its peer was paused | 10 to 37 | 0.14 to 0.47 | 0.3 to 2.0 |
| It read an own write | 20 to 29 | 12 | 0.5 to 1.1 |
| Its relay was compiling (four runs) | 7 to 23 | 3 to 4 | 0.2 to 1.2 |
| It was new to its peer | 42 to 50 | 44 to 45 | Up to 0.6 |
| It read the past | 26 to 32 | 40 | Nothing |

Peers spent 207 to 450 µs a read on compiling, of 530 to 818. The largest cause is thus [the young peer's compilers](thin-peer.md). The next is a collection that takes one of a relay's two cores.
In two runs of the old build, the slowest claim took over 0.9 s. That was not traced.

In the last pair of runs, [two relays' background threads had a lower priority](experiments/slowest-requests/demote.sh).

| Whole-claim p99, ms | Nice 10 | The idle policy | Unchanged |
| --- | --- | --- | --- |
| Two runs | 12.1, 17.1 | 11.8, 16.4 | 12.0, 20.1 |

Relays differed as much in the other runs, so no gain is shown, and nothing was built. The busy peers may have hidden one. **The aim of 5 ms is missed, and pacing did not help claims:** 13.6, 12.8 and 12.0 ms before, and 8.8, 11.5 and 17.9 after.

## Wrong guesses

- That the copies of segments made the commits' tail.
- That freeing the relay's old file did. It stops a log for a tenth of a second, but only 6% or less of the slowest commits met a deletion in the two bad runs.
- That the slowest claims would be cold ones, or own writes.
