# The baseline

The first whole system under the standard load, scaled down. Later versions are measured against it.

- **Commit:** `8cf5bf9`.
- **Command:** `bin/bench run --seconds 300 --kill`
- **Set-up:** 3 storage nodes, 2 transactors, 2 indexers, a relay and 8 drivers with embedded peers,
  over mutual TLS on loopback. 10 million facts, 5,000 open claims, 3,000 tx/s and 1,280 reads/s for
  five minutes, after 45 s of warm-up. There were no Datalog reads: whole-claim reads took their share.
- **Machine:** one 32-core AMD EPYC, shared with builds and simulations, at a load average of about 55.
  The waits include that contention. One run.

| ms | Count | Failed | p50 | p99 | p99.9 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Whole claim | 364,995 | 0 | 1.83 | 40.5 | 88.1 |
| newest | 181,362 | 0 | 1.45 | 37.1 | 78.3 |
| own write on another peer | 38,692 | 0 | 4.16 | 54.5 | 117 |
| past, by date | 72,589 | 0 | 2.26 | 43.0 | 100 |
| past, by number | 72,352 | 0 | 1.24 | 35.6 | 75.8 |
| new to this peer | 119,196 | 0 | 3.86 | 48.4 | 109 |
| read here before | 207,107 | 0 | 0.93 | 30.6 | 62.7 |
| History | 19,232 | 0 | 5.47 | 64.8 | 144 |
| Commit | 900,006 | 0 | 9.73 | 84.0 | 199 |

- The worst 10-second window had a whole-claim p99 of 83 ms and a commit p99 of 239 ms. The slowest
  commit took 9.0 s.
- No answer was wrong. After `kill -9` of all nine nodes with writes in flight, the log held 1,038,002
  live transactions, once each and in order, with every acknowledged one among them. The drivers
  were not killed: they hold the record of acknowledgments, and nothing of the database.
- At most 399,705 facts were unindexed. A driver, checks included, peaked at 579 MiB resident.
- Cores: the writer 2.6, each storage node 0.8, the indexer 0.7, the relay 0.6, all drivers 5.5.
- The preload, through ordinary transactions from one peer, ran at about 10,000 tx/s.

An earlier two-minute run on 5 million facts, at `a50409e`, gave a p99 of 40.7 ms for the whole claim
and 80.9 ms for a commit.

## What went wrong on the way

**A cold start at the full rate is not clean.** In the five-minute run's warm-up 736 commits timed
out or were refused, and over a thousand reads that named a basis gave up waiting for it.

Two earlier attempts at 3,000 tx/s, at load averages near 90, had not recovered after a minute. The
first had no bound on reads in flight (see `checking-answers.md`). The second had the bound and still
fell behind. There one peer's only network thread had run for 2.7 s and waited 15.5 s for a core,
while each of the eight JVMs sized its carrier and collector threads for all 32 cores. The two-minute
run gave each two. It also had a smaller store and a machine that was a little less busy, so how much
each change helped is not known.

The three places to look first are the peer's single network thread, which carries the feed, commits
and block reads alike; the bytes in a cold read, which averaged 42 KB a request; and young
collections, which took 10 ms at the median in a JVM that saw 32 cores.

## Timed against it at `6f026fc`

`bin/bench run --facts 2000000 --warmup 35 --seconds 25` has 8 peers, 3,000 tx/s and 1,280 reads/s, here on an otherwise idle 32-core AMD EPYC
virtual machine. Each pair of commits ran alternately. Each cell has the p99 of three runs, in ms and in the order run. No timed call failed, no answer was
wrong and every audit passed.

| | `6f026fc` | `d7c420f`, of 0.1.0 | `0b2dfe4` | Baseline, `8cf5bf9` | Aim |
| --- | --- | --- | --- | --- | --- |
| Whole claim | 5.41, 4.90, 5.15 | 7.74, 5.57, 5.18 | 6.82, 5.82, 5.66 | 7.71, 5.44, 5.70 | 5 |
| Read on this peer before | 4.13, 3.82, 3.97 | 6.82, 4.67, 4.35 | 3.92, 3.31, 3.49 | 5.92, 4.13, 4.29 | 1 |
| New to this peer | 5.73, 4.99, 5.34 | 8.10, 5.47, 5.31 | 8.00, 6.66, 6.40 | 8.90, 6.62, 6.30 | 10 |
| Own write on another peer | 7.01, 6.94, 6.72 | 9.92, 7.49, 6.91 | 8.70, 7.26, 6.75 | 10.6, 6.56, 7.71 | 20 |
| Datalog | 14.9, 15.7, 15.0 | 20.4, 14.3, 12.7 | 16.8, 13.3, 13.6 | Not built | 50 |
| History | 11.6, 10.4, 11.7 | 18.7, 13.5, 11.3 | 13.1, 9.02, 8.90 | 14.7, 12.2, 11.4 | 50 |
| Commit | 12.7, 10.8, 12.1 | 31.2, 14.9, 12.5 | 13.4, 9.98, 9.86 | 20.0, 11.7, 12.5 | 15 |

`0b2dfe4` differs from `6f026fc` only in reading through the relay though storage is on the same machine. The whole claim is level with both older
commits, within the noise, and the first two rows **miss** their aims at the median. On so small a store Datalog's p50 is about a fifth slower than in 0.1.0.

Loopback is much quicker than a network, and 1,000 open claims are few. In the baseline, whole-claim reads took Datalog's share.
The first runs of `d7c420f`, the baseline and `6f026fc` waited 139, 23 and 17 s in all for the host's cores, and the others under 4 s each.

## Timed against it at `8821361`

[The p99s](figures-0.2.0.md#on-one-machine) are lower than the baseline's, but two figures are worse. The commit's p99.9 was 56, 62 and 53 ms against
35, 44 and 51. A driver peaked at 614 to 619 MiB resident against 486 to 517, with a rewritten driver and with Datalog reads.

`bin/rivals varve` ran alternately with `e25b40c`, three times each, on an idle 32-core machine. The first runs waited 19 and 85 s in all for the host's cores.

| | `e25b40c` | `8821361` |
| --- | --- | --- |
| Java, small claim now, thousands a CPU-second | 159, 164, 175 | 132, 197, 153 |
| Java, large claim now | 19.0, 20.8, 21.1 | 15.6, 21.5, 16.8 |
| Java, worklist | 56, 70, 69 | 59, 59, 52 |
| The same, thousands a second on one thread | 77, 79, 71 | 65, 63, 65 |
| HTTP, small claim now, thousands a CPU-second | 6.6, 6.8, 7.0 | 7.1, 7.6, 7.3 |
| HTTP, worklist | 6.1, 5.7, 6.0 | 5.6, 5.7, 5.8 |
| Thousand tx/s | 30.2, 38.0, 38.0 | 35.9, 37.5, 38.2 |
| Commit p99 at 3,000 tx/s, ms | 10.4, 7.6, 7.7 | 7.3, 7.2, 7.4 |
| A follower, % of a core | 11.2, 11.6, 10.4 | 10.0, 10.0, 9.8 |

The embedded worklist is about 15% slower. In one profile, 13% of its samples were under `PatternJoin.joinedAsList`, which since `4f4d7a0`
works out on every query what to ask of a list. Under a fifth of those were in getting the list itself. No remedy has been tried.

## Release 0.4.0 against 0.1.0 and 0.2.0

`bin/bench run --facts 2000000 --warmup 35 --seconds 25` ran alternately, three times for each commit, with one otherwise idle 32-core AMD EPYC virtual machine for each pair.
The baseline here is `d7c420f`, which has the Datalog reads that `8cf5bf9` lacks. Each commit ran its own driver. No timed call failed, no answer was wrong and every audit passed.

| In the order run | `7d405a2` | `9a3851a`, 0.2.0 | `ea2be83` | `d7c420f`, 0.1.0 | Aim |
| --- | --- | --- | --- | --- | --- |
| Whole claim p99, ms | 4.19, 3.66, **8.16** | 7.62, 5.09, 6.30 | 3.76, **15.4**, 4.26 | 5.95, 5.15, 7.36 | 5 |
| Read on this peer before | **3.66, 3.18, 7.49** | 5.66, 3.52, 4.22 | **3.17, 13.4, 3.84** | 5.09, 4.42, 6.18 | 1 |
| New to this peer | 3.58, 3.26, 7.39 | 7.36, 4.86, 6.91 | 3.34, **14.8**, 3.74 | 6.18, 5.28, 7.78 | 10 |
| Own write on another peer | 6.34, 4.99, 12.4 | 12.3, 7.78, 9.09 | 5.15, 19.8, 6.11 | 7.94, 6.72, 8.45 | 20 |
| Datalog | 10.4, 9.47, 20.7 | 20.0, 12.9, 18.6 | 9.92, 26.2, 11.4 | 16.6, 14.7, 17.9 | 50 |
| History | 8.03, 7.14, 14.9 | 15.6, 10.9, 13.6 | 6.56, 22.5, 9.86 | 13.7, 12.1, 16.5 | 50 |
| Commit | 10.6, 8.51, **28.0** | 15.9, 10.9, 22.0 | 7.97, **62.0**, 10.9 | 23.0, 12.9, 20.2 | 15 |
| Whole claim p50 | 0.36, 0.35, 0.49 | 0.61, 0.49, 0.53 | 0.36, 0.94, 0.43 | 0.60, 0.56, 0.74 | |
| Whole claim p99.9 | | | 9.60, **33.3**, 10.2 | 12.5, 9.66, 13.4 | 25 |
| History p50 | | | 1.78, 3.98, 2.19 | 1.70, 1.62, 2.38 | |
| Commit p99.9 | | | 16.1, 432, 22.3 | 52.2, 49.9, 54.8 | |
| Drivers' cores | 3.21, 2.82, 3.72 | 6.78, 5.55, 5.75 | 3.00, 4.58, 3.66 | 5.3, 5.0, 6.0 | |
| A driver's most MiB resident | | | 503, 507, 503 | 593, 558, 583 | |
| CPU-seconds, import and audit included | | | 1,059, 1,115, 1,184 | 1,350, 1,284, 1,353 | |
| Seconds waited for the host's cores, in all | 26, 157, 286 | 741, 112, 182 | 2, 245, 22 | 12, 13, 363 | |

The new release's misses are in bold. Every p99 is lower by the median of three runs, but history's p50 is higher than in 0.1.0, and the worst run of each pair is the new release's.
In `ea2be83`'s second run the slowest commit took 1.1 s. The host is the likely cause, but that was not shown: the older commits each waited longer once and lost less,
and the wait is not known for the timed 25 s alone. So it remains possible that the new release suffers more when cores are taken away.
In the warm-ups of `d7c420f`, 2, 0 and 12 Datalog reads timed out, and none in those of `ea2be83`.

A build from before calls were made cheaper had a whole-claim p99 of 5.34, 5.57 and 5.12 ms against 0.2.0's 6.85, 5.31 and 5.50, and twice its median: 1.01, 1.06 and 0.93 ms against 0.56, 0.50 and 0.51.
