# What the fixes since 0.5.0 cost

Each comparison alternated e433ccbf and the candidate three times, on a machine of 32 cores that ran nothing else:

```sh
VARVE_JAVA_OPTS=-XX:MaxRAM=12g bin/bench run --facts 5000000 --peers 8 --writes 3000 --reads 1280 --warmup 35 --seconds 20
```

The peers read their relay's file, and there is no policy. No timed call failed, and no answer was wrong. The figures are the lowest and highest of the three runs.

| | e433ccbf | 2587ab6e |
| --- | --- | --- |
| Whole claim, median, ms | 0.42 to 0.43 | 0.44 to 0.45 |
| Whole claim, p99 | 3.42 to 3.87 | 3.55 to 3.90 |
| Worklist, median | 1.87 to 2.02 | 2.19 to 2.26 |
| Totals, median | 1.22 to 1.31 | 1.39 to 1.46 |
| History, median | 1.26 to 1.29 | 1.26 to 1.38 |
| Commit, median | 2.30 to 2.40 | 2.50 to 2.66 |
| Commit, p99 | 8.10 to 8.77 | 8.13 to 9.02 |
| Reads of the file for each read | 5.53 to 5.58 | 6.73 to 6.77 |

So the medians rose by about 5% for a claim, 12% for worklists and totals, and 7% for a commit. The p99s overlap.

An earlier comparison, of 2b998b7a, had the fixes of W166 and W210 and the single offer of a write, but not the last pass over a query's types.
There the worklist's median rose from 2.02 to 2.14 ms, within the baseline's range of 1.97 to 2.19. A claim's was 0.43 and 0.44 ms, and a commit's 2.54 on both.
The baseline's commits thus differ between the two machines by about as much as the cost above.

## From 4aad3429 to bd4281c8

The same method, with 4aad3429 as the baseline, showed no further cost. These commits have the new hedging and shedding, the scrub of refs and the checks on each vote.

| | 4aad3429 | bd4281c8 |
| --- | --- | --- |
| Whole claim, median, ms | 0.45 to 0.48 | 0.42 to 0.46 |
| Whole claim, p99 | 3.76 to 4.42 | 3.30 to 3.81 |
| Worklist, median | 2.26 to 2.38 | 2.11 to 2.30 |
| Totals, median | 1.53 to 1.58 | 1.36 to 1.54 |
| Commit, median | 2.62 to 2.82 | 2.35 to 2.67 |
| Commit, p99 | 8.45 to 9.66 | 7.42 to 9.54 |

That load makes no HTTP call, so it misses the dearest fix. Since S72, each read over HTTP waits for a sync.
In one run each on very busy cores, a lone caller's median rose from 0.27 to 1.6 ms. With 32 callers, reads fell from 2,140 to 1,720 a second, and took 400 µs of the peer's time where they took 210.

## From 6ee13088 to 208892eb

These commits have the group's generation in each reply, the check of a message's database and the new ways between relay and storage. The method is the same.

| | 6ee13088 | 208892eb |
| --- | --- | --- |
| Whole claim, median, ms | 0.45 to 0.46 | 0.44, 0.46 and 0.66 |
| Whole claim, p99 | 3.46 to 3.94 | 3.98, 3.79 and 19.46 |
| Worklist, median | 2.16 to 2.18 | 2.13, 2.18 and 2.82 |
| Totals, median | 1.42 to 1.46 | 1.42, 1.46 and 2.01 |
| Commit, median | 2.51 to 2.62 | 2.43, 2.64 and 3.90 |
| Commit, p99 | 8.38 to 8.64 | 8.03, 8.83 and 61.70 |

Two runs show no cost. In the slow one the machine's cores waited 79 s for their host, against 2 to 25 s in the other five.

## The main job, from e433ccbf to f127221c

The two alternated three times with [75 peers and 12,000 reads a second](../docs/reference/performance.md#on-one-machine), each on a store that it had imported. No timed call failed, and no answer was wrong.

| Each run | e433ccbf | f127221c |
| --- | --- | --- |
| Whole claim, median, ms | 6.05, 0.82, 0.88 | 0.94, 0.80, 0.97 |
| Whole claim, p99 | 187, 6.7, 9.6 | 10.1, 6.7, 10.4 |
| Worklist, median | 8.10, 1.58, 1.71 | 1.99, 1.74, 2.08 |
| Totals, median | 7.36, 1.00, 1.10 | 1.27, 1.08, 1.30 |
| History, median | 7.71, 1.18, 1.33 | 1.39, 1.17, 1.48 |
| Commit, median | 8.51, 2.53, 2.78 | 2.85, 2.46, 3.18 |
| Commit, p99 | 29.3, 15.7, 12.7 | 11.4, 11.6, 59.7 |
| A peer's µs for a read | 1,029, 498, 517 | 543, 476, 556 |
| A relay's | 328, 248, 279 | 306, 248, 289 |
| Seconds that the machine's cores waited for their host | 517, 2, 7 | 9, 1, 4 |

The host spoilt the baseline's first run. Against the mean of the other two, medians rose by 6% for a claim, 7% for a history or a commit, 16% for totals and 18% for a worklist.
Only the worklist's ranges do not overlap. The host does not explain the commits' p99 of 60 ms, in a run whose slowest commit took 175 ms. It was not traced, and may be C159.

## From e433ccbf to 82feba02

This has nearly all of 0.6.0's fixes. The two alternated three times on 32 quiet cores, with 5 million facts, 8 peers, 3,000 writes and 1,280 reads a second. No call failed, and no answer was wrong.

| Each run | e433ccbf | 82feba02 |
| --- | --- | --- |
| Whole claim, median, ms | 0.43, 0.43, 0.42 | 0.43, 0.43, 0.49 |
| Whole claim, p99 | 3.81, 3.28, 3.44 | 3.89, 4.00, 4.16 |
| Worklist, median | 2.02, 1.94, 1.94 | 2.13, 2.16, 2.46 |
| Totals, median | 1.30, 1.33, 1.30 | 1.44, 1.51, 1.58 |
| History, median | 1.33, 1.30, 1.34 | 1.32, 1.30, 1.57 |
| Commit, median | 2.46, 2.42, 2.42 | 2.48, 2.37, 2.91 |
| Commit, p99 | 8.45, 7.65, 8.51 | 8.38, 8.26, 9.66 |

By the middle runs, a worklist is 11% slower, totals 16% and a claim's p99 16%. The medians of claims, histories and commits are within 3%. The third run of 82feba02 was slower throughout, which was not traced.

## Not measured

No fix was timed by itself. Nor were the greatest rate of commits, imports, HTTP calls or peers on Java 21.
Reads under a policy have only [rough figures](rights-one-rule.md), which show a far larger cost.
