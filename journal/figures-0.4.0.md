# The figures of 0.4.0

"This release" on this page is 0.4.0. Only the first section measures the fixes that followed it, up to `8a3900f3`.

## What the fixes since 0.4.0 cost

`bin/bench run --facts 5000000 --warmup 45 --seconds 30` has 8 peers, 3,000 tx/s and 1,280 reads/s. The two builds ran alternately on an otherwise idle 32-core AMD EPYC
virtual machine, on a shared host. No timed call failed, and no answer was wrong.

| Each run in order, ms | 0.4.0, `27db993` | With the fixes, `67feb3e` |
| --- | --- | --- |
| Whole claim, median | 0.35, 0.35, 0.36 | 0.39, 0.43, 0.38 |
| Whole claim, p99 | 4.08, 3.26, 3.31 | 3.79, 4.19, 3.42 |
| Datalog, median | 2.26, 2.30, 2.46 | 2.80, 3.14, 2.82 |
| Datalog, p99 | 10.62, 9.22, 9.47 | 10.62, 11.58, 9.47 |
| Commit, median | 2.48, 2.46, 2.42 | 2.74, 2.91, 2.53 |
| Commit, p99 | 8.96, 8.10, 8.06 | 8.32, 9.28, 8.45 |

The medians are higher by 11% for a claim, 23% for Datalog and 11% for a commit. The ranges overlap for each p99. The host kept the second build waiting for its processors longer, 15 s a run against 2 s at the median,
so a part of that may not be the fixes'. This load has no functions, tuples of refs, HTTP or embedded
database, where other costs lie. [Each bug's entry](bugs) names its own. The largest that was measured is that of running functions and predicates in a second JVM.

## The main job

The aim is a whole-claim p99 of 5 ms at 5 billion facts, 500 peers, 3,000 tx/s and 80,000 reads/s, on 220 cores. [Benchmarking](../testing/bench/README.md) describes the load.

### The density test

**The aim is missed, but not by much.** With 25 peers and their relay on 8 cores, a whole claim's p99 was 4.4 to 5.3 ms on one machine and 5.5 to 8.5 on a slower one.
Release 0.2.0 had about 5 s on both. No answer was wrong in any run, and an audit before the last found 16.5 million transactions in the log, once each and in order.

The test keeps what decides the result at full size: 25 peers on each machine, 3,000 tx/s and 500,000 open claims, on a store that grew from 400 to about 750 million facts. Two machines make 4,000 reads a second each,
and the uniform 5% of reads are of closed claims alone. Each run warms up for 300 s and is timed for 150 s.

```sh
hosts.sh ADDRESS import --facts 400000000 --open-claims 500000
hosts.sh ADDRESS density RUN --uniform-closed --remote-peers 0 --start-at …
```

The 13 machines (58 cores, with four for segments) are virtual AMD EPYC machines on shared hosts, with TLS between all nodes. A round trip takes 1.2 to 2 ms, through tunnels that use the machines' cores, so messages
are dearer than on a real network, and `fsync` is cheaper than on many disks. This release has default settings and no collector or compiler flags for peers.
Runs 1 to 3 are of `021ef8ac`, whose relays had a fifth more memory, and run 4 is of `06a1cf98`. The peers and relays of 0.2.0 have both
kinds, as its manual gave them, and ran once, on this release's storage and writer. Each cell is for the first machine, then the second.

| | Run 1 | Run 2 | Run 3 | Run 4 | 0.2.0 | Aim |
| --- | --- | --- | --- | --- | --- | --- |
| Whole claim p50, ms | 0.32, 0.37 | 0.33, 0.39 | 0.28, 0.42 | 0.32, 0.35 | 6.2, 15.0 | |
| Whole claim p99 | **5.05, 7.52** | 4.89, **7.78** | 4.35, **8.51** | **5.34, 5.54** | 5,570, 4,880 | 5 |
| Whole claim p99.9 | 12.9, 16.9 | 12.5, 18.7 | 16.8, **28.2** | **39.2**, 15.9 | 6,490, 6,130 | 25 |
| Read on this peer before, p99 | **1.7, 2.8** | **1.8, 3.5** | **1.1, 3.7** | **2.3, 2.4** | | 1 |
| New to this peer, p99 | 5.1, 7.1 | 5.0, 7.5 | 4.5, 8.3 | 5.3, 5.7 | | 10 |
| Own write on another peer, p99 | 7.7, 11.7 | 7.5, 12.4 | 7.9, 16.5 | 8.5, 8.6 | | 20 |
| Datalog p99 | 12, 17 | 11, 18 | 9.0, 19 | 16, 16 | 5,770, 5,140 | 50 |
| History p99 | 11, 14 | 8.8, 12 | 8.1, 15 | 14, 15 | 5,730, 5,080 | 50 |
| Cores of 8 | **3.8, 4.1** | **3.9, 4.3** | **3.3, 4.5** | **3.9, 4.3** | 7.2, 7.4 | A third of 0.2.0's |
| Whole claims from storage | 4.4%, 4.4% | 4.0%, 4.0% | 3.7%, 3.8% | 5.0%, 5.0% | | 6% |
| Of those, in one round trip | 99.7%, 99.6% | 99.6%, 99.7% | 98.1%, 97.9% | 99.7%, 99.7% | | 90% |
| Commit p99, ms | 12.8 | 8.3 | 9.8 | 6.1 | | 15 |
| Most resident, of any peer, MiB | 598 | 608 | 609 | 600 | 581 | 768 |

- Bold figures **miss** their aims. Processor time is 45 to 61% of 0.2.0's.
- Runs 1 and 4 began with relays that had nothing. They had loaded within four minutes, and in run 1's fifth 4.7% and 4.4% of claims came from storage.
- The p99 of 0.2.0 comes from one stall of 6 s. Its median window of 10 s had 118 and 169 ms.
- The second machine's host took 0.16 of a core from it in runs 1 to 3. In run 4 the first had one stall of 0.6 s, whose cause was not found. What is left of the tail is reads that cross the network, and their waits for a core. [The journal](read-tail.md) has the profile and the remedies.

### Under stress

Run 3 went on for 25 minutes, with these events in this order (`--fault`, `--burst-at`). A lost relay's 25 peers had only one other to turn to. Each p99 is of whole claims, over the minute around
a relay's loss or the time that the others lasted.

| Event | p99 on the machine hit, ms | On the other | Reads that failed | Aim |
| --- | --- | --- | --- | --- |
| First relay paused for 20 s | **9,900** | **5,870** | **2 claims, 9 queries, 333 histories** | None fails, and a p99 within 2 times |
| Second relay paused for 20 s | **130** | 6.6 | 0 | The same |
| First relay killed, and started 20 s later | **209** | **123** | 0 | The same |
| First machine held to 4 cores for 120 s | 6.4 | 6.1 | 0 | None fails |
| Second machine held to 4 cores for 120 s | 129 | 4.3 | 0 | None fails |
| Three times the reads and writes for 60 s | Refused | Refused | **Over 600,000, and 4,486 commits** | None fails |

- **The first loss of a relay is not a small event.** It fills both machines and the way to storage. The next two cost less, most likely because the code for calls has been compiled by then.
- A killed relay's peers stay away until it has loaded, which took two minutes. Their windows of 10 s had a p99 of 12 to 350 ms meanwhile.
- The burst needs more cores than these machines have. On the first machine the p99 was back within 2 times 30 s after its end, against an aim of 10 s.
  On the second **the kernel killed the relay for memory**. Its heap was then 18% of the machine, and the default is now 15%. With that, both relays lived through a burst after run 4, with 2.4 GiB to spare.

### Peers on machines of their own

After that relay's death, its 25 peers read through the other machine's, beside that one's own 25. Over one minute no read failed, and a whole claim's p99 was **11.2 ms**, against an aim of 10.
Datalog's was 29 ms and history's 19. One relay cannot serve 50 such peers beside its own: in a further run it filled its machine, and over a third of all claims were refused.

### At full size

This release has not been run at full size. 0.2.0 took the full load for 30 minutes on 220 cores with no wrong answer, at a median of 1.1 ms and a p99 of 13 s. It imported the
5 billion facts in 55 minutes, and stored them in 29.5 bytes a fact. [The journal](figures-0.2.0.md#at-full-size) has that run's figures.

### On one machine

`bin/bench run --facts 2000000 --warmup 35 --seconds 25` has 8 peers, 1,000 open claims, 3,000 tx/s and 1,280 reads/s. This release ran alternately with 0.2.0 (`9a3851a`), and then with
the baseline, 0.1.0 (`d7c420f`), three times each. Each comparison had an otherwise idle 32-core AMD EPYC virtual machine, on a shared host, and each build ran its own load driver.
No timed call failed, no answer was wrong and every audit passed.

| p99 of each run in order, ms | This release, `7d405a2` | 0.2.0 | This release, `ea2be83` | 0.1.0 | Aim |
| --- | --- | --- | --- | --- | --- |
| Whole claim | 4.19, 3.66, **8.16** | 7.62, 5.09, 6.30 | 3.76, **15.4**, 4.26 | 5.95, 5.15, 7.36 | 5 |
| Read on this peer before | **3.66, 3.18, 7.49** | 5.66, 3.52, 4.22 | **3.17, 13.4, 3.84** | 5.09, 4.42, 6.18 | 1 |
| New to this peer | 3.58, 3.26, 7.39 | 7.36, 4.86, 6.91 | 3.34, **14.8**, 3.74 | 6.18, 5.28, 7.78 | 10 |
| Own write on another peer | 6.34, 4.99, 12.4 | 12.3, 7.78, 9.09 | 5.15, 19.8, 6.11 | 7.94, 6.72, 8.45 | 20 |
| Datalog | 10.4, 9.47, 20.7 | 20.0, 12.9, 18.6 | 9.92, 26.2, 11.4 | 16.6, 14.7, 17.9 | 50 |
| History | 8.03, 7.14, 14.9 | 15.6, 10.9, 13.6 | 6.56, 22.5, 9.86 | 13.7, 12.1, 16.5 | 50 |
| Commit | 10.6, 8.51, **28.0** | 15.9, 10.9, 22.0 | 7.97, **62.0**, 10.9 | 23.0, 12.9, 20.2 | 15 |
| *A whole claim's median* | 0.36, 0.35, 0.49 | 0.61, 0.49, 0.53 | 0.36, 0.94, 0.43 | 0.60, 0.56, 0.74 | |
| *Cores used by the drivers* | 3.2, 2.8, 3.7 | 6.8, 5.6, 5.8 | 3.0, 4.6, 3.7 | 5.3, 5.0, 6.0 | |
| *Seconds waited for the host's cores* | 26, 157, 286 | 741, 112, 182 | 2, 245, 22 | 12, 13, 363 | |

This release's **misses** are in bold. The whole claim met its aim in four runs of six, and a claim that the peer had read before met its aim in none.
By the median of three runs, the whole claim's p99 is 4.19 ms against 0.2.0's 6.30, and 4.26 against 0.1.0's 5.95, and every other p99 is lower too.

**In both comparisons this release also had the worst run**, so the ranges overlap. Each was the run of its three that waited longest for the host, but both older builds
waited longer still in one run and had a lower p99. The wait is summed over all cores and the whole run, import and warm-up included, so it does not prove the cause.

Cached reads in Java, against 0.2.0, timed in the same way by `RIVALS_JAVA_OPTS="-Dways=java -Donly=reads -Drevisions=1000" bin/rivals varve`. Each cell compares the medians of three runs.

| | Small claim: now, as of | Large claim: now, as of | Worklist |
| --- | --- | --- | --- |
| Reads a CPU-second, on 8 threads | +15%, +9% | +13%, +15% | +57% |
| Reads a second, on one thread | +11%, +9% | +4%, +5% | +38% |

That is `7fd6cc9`. On one thread it reads 195,000 small claims and 26,000 large ones a second, as of a past moment. The two builds' ranges overlap, except for the worklist and for small claims now on one thread. The sections from here on were measured on 0.2.0 or before, unless they name a later commit.

## Against other databases

`PG_BIN=… bin/rivals varve postgres datomic xtdb` loads one workload into each store in turn and checks answers from every
timed window. It ran three times at `e25b40c`, on an otherwise idle 32-core AMD EPYC virtual machine, with 20,000 claims (2.4 million facts;
XTDB 6,000 claims) and warm caches. Each cell is the median and range of the three runs. Small claims (about 50 facts) are drawn uniformly, and large ones (about 700) by popularity.

| Store | Set-up | A read |
| --- | --- | --- |
| Varve | A default `varve up` cluster: three copies, and TLS between nodes | In Java, a tree of maps. Over HTTP, one blocking HttpCore connection a thread, with a token checked on each call and no TLS, parsed into maps by fastjson2 |
| PostgreSQL 18.6 | History tables, one copy. Waiting writes commit as one statement | One prepared statement through JDBC, with no password and no TLS, built into lists |
| Datomic 1.0.7622 | In memory, and not durable | Index walks, which beat its pull |
| XTDB 1.24.4 | RocksDB | In the same process |

| Thousand reads a CPU-second of client and server, on 8 threads | Varve, Java | Varve, HTTP | PostgreSQL | Datomic | XTDB |
| --- | --- | --- | --- | --- | --- |
| Small claim, now | 166 (161–187) | 6.5 (6.1–6.8) | 6.6 (6.5–7.3) | 28 (23–31) | 5.1 (4.6–5.3) |
| Small claim, as of | 164 (159–184) | 6.7 (6.3–6.9) | 6.5 (6.3–6.6) | 27 (23–33) | 5.3 (4.3–5.9) |
| Large claim, now | 21 (21–21) | 2.8 (2.7–2.9) | 2.9 (2.8–3.2) | 2.0 (1.9–2.5) | 0.6 (0.5–0.6) |
| Large claim, as of | 23 (20–24) | 3.1 (3.0–3.3) | 2.9 (2.9–3.3) | 2.1 (1.8–2.3) | 0.6 (0.5–0.6) |
| Worklist, as of | 65 (63–75) | 5.3 (5.2–5.8) | 9.0 (8.6–9.9) | 2.7 (2.2–2.7) | 3.5 (3.3–3.8) |
| The same five, a second on one thread | 193, 187, 23, 25, 81 | 4.8, 5.1, 2.4, 2.7, 4.3 | 5.7, 5.8, 3.6, 3.4, 7.1 | 31, 30, 2.0, 2.0, 2.7 | 8.4, 9.4, 0.9, 0.9, 4.4 |
| µs as of 10 revisions | 1.6 (1.5–2.1) | 179 (153–191) | 134 (130–146) | 3.4 (3.3–6.0) | 34 (34–38) |
| µs as of 100,000; Datomic and XTDB 10,000 | 1.8 (1.6–2.6) | 163 (163–179) | 140 (127–145) | 1,142 (1,118–1,182) | 40 (37–43) |

| | Varve | PostgreSQL | XTDB |
| --- | --- | --- | --- |
| Durable tx/s, from one thread with 1,000 in flight | 36,900 (30,400–40,500) | 11,600 (11,500–11,800) | 1,500 (1,450–1,500) |
| Commit p50 at 3,000 tx/s, ms | 3.0 (2.9–3.8) | 1.0 (1.0–1.0) | Not reached |
| Commit p99, the same | 10.5 (7.3–16.4) | 2.6 (2.3–3.2) | Not reached |
| A peer that only follows those, % of a core | 12.4 (11.8–12.6) | | |
| Bytes a fact, one copy. Datomic takes 127 in heap | 27 | 55 | 90 |

| Aim | Outcome, at the medians |
| --- | --- |
| Embedded claims at 5 times the best rival a core | Met: 5.9 to 7.8 times |
| Embedded worklist at 3 times | Met: 7.2 times. Timed alternately, `8821361` is [about 15% slower](baseline.md) |
| 100,000 revisions within 2 times of 10 | Met: 1.1 times, and 1.7 in the worst run |
| HTTP at 2 times PostgreSQL | **Missed**: 1.0 times for claims, and 0.6 for the worklist. On such a machine [a round trip that does nothing](experiments/loopback-floor) takes 86 to 95 µs of processor time, which is over half of PostgreSQL's 152 for a small claim. A large claim adds about 45 µs each for the pull and for parsing, and 25 for writing JSON. On a busy machine, where that round trip takes 20 µs, one run had 1.4 to 1.7 times. The [journal](http-speed.md) has ten remedies |
| Writes at 4 times | **Missed**: 3.2 times, with three copies against one, though above 30,000 tx/s in every run. On a busy machine, at 24,000 tx/s, no thread was half busy, the writer's serial one included, so the limit appears to be the wait for each of the 1,000 in flight. The writer's [present](present.md) and a [shorter commit path](commit-path.md) are the remedies tried |
| Commit p99 under a third of PostgreSQL's | **Missed**: 4 times as long. The [journal](commit-path.md) has where the time goes |
| Following at 3% of a core | **Missed**. On a busy machine it is 6 to 10% over 200 s. Of that, applying the frames is a tenth, compiling a quarter or more, and the rest is 33 polls a second through code that stays cold. This is after halving the pace, and after taking the timers' thread out of each poll; it was 15% before |

## Every feature

`bin/bench wide --claims 20000` and `--claims 200000` ran once each at `7fd6cc9`, on an otherwise idle 32-core AMD EPYC virtual machine. Cases that were run again there varied by up to three times.
Every answer was right and no call was refused. Each cell is in ms, for **a small input / the large input / ten times that**. A small input is about one claim of the larger
store. A large one is the median of three, or a first, cold call if that took over 2.5 s. HTTP and the command include parsing the reply.

| Feature | Large input | Java | HTTP | Command |
| --- | --- | --- | --- | --- |
| Pull | A claim of 20,000 notes | 0.014 / 15 / 150 | 0.90 / 68 / 240 | 420 / 620 / 790 |
| Pull, backwards | 20,000 referrers | 0.066 / 66 / 110 | 1.1 / 150 / 170 | 390 / 680 / 620 |
| Entity | A claim of 20,000 notes | 0.0094 / 19 / 65 |  |  |
| With | 2,000 new notes | 0.048 / 18 / 73 | 1.5 / 45 / 140 | 420 / 620 / 600 |
| Datoms | 80,000 facts | 0.0087 / 34 / 140 | 0.96 / 250 / 1,700 | 430 / 820 / 1,900 |
| Index range | 20,000 facts | 0.41 / 10 / 52 | 1.6 / 59 / 560 | 500 / 580 / 870 |
| Query, streamed | 60,000 rows | 0.98 / 120 / 490 | 5.1 / 190 / 1,000 | 420 / 610 / 1,400 |
| Query, totals | 5,000 groups | 0.53 / 18 / 140 | 3.2 / 29 / 170 | 450 / 490 / 650 |
| History | 800 revisions | 0.36 / 6.6 / 27 | 1.6 / 17 / 72 | 480 / 500 / 590 |
| Timeline | A claim of 20,000 notes | 0.32 / 27 / 360 | 1.5 / 200 / 1,900 | 480 / 1,300 / 9,200 |
| Diff | 5,000 new notes | 0.27 / 14 / 120 | 1.7 / 51 / 550 | 460 / 550 / 1,300 |
| Log | 20,000 transactions | 1.9 / 75 / 610 | 3.8 / 740 / 6,300 | 470 / 1,700 / 14,000 |
| Export, checked | 800 revisions | 48 / 86 / 490 | 60 / 100 / 680 | 490 / 640 / 1,300 |
| Proofs, checked | 200 transactions | 42 / 75 / 650 | 51 / 80 / 1,000 | 580 / 540 / 1,000 |
| Transact | 2,000 random unique keys | 4.2 / 20 / 140 | 5.7 / 24 / 150 | 570 / 540 / 900 |
| A swap among 8 contenders | | 5.4 | 5.2 | |
| Cached reads' p99, alone; beside 4 auditors' sweep | On the smaller store | 0.40; 13 | 15; 6.9 | |

| Seconds, for the whole store | `import` | `verify` | `backup` | `restore` |
| --- | --- | --- | --- | --- |
| 20,000 claims / 200,000 | 4.3 / 8.6 | 2.8 / 10.2 | 2.6 / 6.3 | 6.7 / 11.7 |

The worst gaps are these. [The journal](pull-cost.md#giants) has those that were closed.

- A backward pull of fewer than 32,768 referrers looks each one up, at about 3 µs. A longer one scans, and takes a sixth of that.
- A cold history of 8,000 transactions takes 210 ms against 27, most of it to fetch their authors.
- A giant's timeline walks the whole claim again for each 20 MiB of rows, so ten times the notes take 13 times as long.
- The log takes ten times as long over HTTP as in Java.
- Every command takes 0.4 to 0.6 s, mostly to start the JVM and its argument parser. Each page of a timeline is a command of its own.
- A small export takes 50 ms, and reads many blocks of the log.

## Giant reads and a peer's memory

`journal/experiments/read-memory/crowd.py`, once at `9430987`, on six cores of a shared 32-core machine. A peer's caches are filled over HTTP while claims are written.

| A claim of 400,000 notes | Outcome |
| --- | --- |
| One pull of `[*]`, three times | 1.0, 0.4 and 0.5 s |
| Six at once | One answers in 0.6 s, or 3.6 s just after the claim is written. Five are `overloaded` |
| Six whole diffs at once | One is `too-large`, five `overloaded` |
| 7,900 small reads meanwhile | None is refused |
| Peak resident size, against 768 MiB | 639 MiB with full caches, 714 MiB after the giant reads |

## The fetch storm

`bin/bench storm` replays the standard load at its full 500,000 open claims, on 156 million facts, to peers with default caches and
no relay beside them. It runs in one process, over real runs in memory, and checks every answer. These are counts at `38891ec`, and
two runs gave the same ones. Each is the mean of three peers, at 160 reads a second each. A message holds one fetch's requests to one of 28 storage nodes.

**New roots.** Each figure is a multiple of what the same peer asks with its root frozen. The aim is 1.2. Flushes are compared with a root frozen just after a
large merge, when runs are fewest. The defence is that what a peer has cached outlives a root. With it off, only blocks do.

| Requests, messages, bytes | Defence on | Defence off |
| --- | --- | --- |
| The second after a flush | 1.04, 1.09, 1.05 | 1.31, 1.40, 1.95 |
| 54 s of flushes and small merges | 1.13, 1.21, 1.00 | 1.42, 1.57, 1.62 |
| The second after a merge of 60 million datoms | 0.70, 0.72, 0.93 | 0.90, 0.95, 1.66 |
| The 54 s after it | 0.67, 0.74, 0.66 | 0.83, 0.96, 1.08 |

The aim is met in requests and bytes, and just **missed** in messages in the worst case, as new runs gather. A frozen peer also gives up
cache as its novelty grows, which flatters the longer rows. The merge lowers traffic, but claims that take two fetches in a row go from 4% to 29%
in its first second, and are 20% over the first 15 s. The [journal](fetch-storm.md) has the remedies tried.

**A cold start.** The defence is that no read waits for a run's filters. With it off, a peer loads them as it starts.

| One peer | Messages | Requests | MB | Claims with no fetch; with two or more |
| --- | --- | --- | --- | --- |
| Until its first answer | 18 | 19 | 0.45 | |
| The same, defence off | 195 | 196 | 42 | |
| In its first second | 918 | 1,929 | 10.1 | 15%; 79% |
| A second, from 5 to 15 s | 579 | 1,457 | 3.2 | 28%; 44% |
| A second, from 30 to 60 s | 408 | 913 | 1.6 | 38%; 14% |
| A second, after five minutes | 444 | 914 | 1.1 | 40%; 7% |

By multiplication, 500 peers fetch 230 MB before their first answers, or 21 GB with the defence off, besides a few MB each from the feed. Over their first 15 s they
ask each storage node for 11,000 messages and 73 MB a second. A full store has more runs, and so more manifests to fetch first. In a
[replay of 36 peers](shared-cache.md) without Datalog, a cache shared by their machine cut messages to a third in the first minute. The replay measures no waits.

## Datalog

Unless it says otherwise, each figure is from `5e6a3be` on a shared 32-core AMD EPYC virtual machine at a load average of 5 to 17. Counts repeat.
Processor times move by up to two times between runs, so compare within a table. Every answer is checked.

### The standard load's reads, cold

`bin/bench questions --queries 100`: 25 million facts in memory, with the full store's 37 runs and its claims for each adjuster and
party. Each query has a new peer, which has answered one about someone else. There is no network and no relay. This is the last round of one
run, and each cell is for now, then the past.

| Query | Rows | Rounds | Block requests | KB | Processor time, ms |
| --- | --- | --- | --- | --- | --- |
| A worklist's page | 20, 20 | 5.0, 6.2 | 189, 181 | 226, 219 | 4.3, 4.6 |
| Search by party | 13, 13 | 4.4, 4.0 | 69, 65 | 98, 91 | 1.8, 1.6 |
| Totals for a claim, with some filters that the peer loads meanwhile | 3, 3 | 4.2, 3.5 | 6, 6 | 22, 21 | 0.6, 0.5 |

A worklist misses its budget of 2 ms and a few tens of requests. Its time [follows its blocks](lists.md): one for each claim's number, 3.5
for each claim on the page, and one a run for the list. A peer that has seen the adjuster keeps the list and the numbers.

### Reports

[`testing/bench/reports.py`](../testing/bench/README.md#reports) ran on a shared 32-core machine at a load average of 35 to 50, where one query's time moves by a third between runs.
Varve has one storage node and a default peer, and uses up to four threads. PostgreSQL 15.18 has 3 GB of buffers, 64 MB of `work_mem`, the C locale, its default two
workers, and plain tables with no history. Both send CSV, and every row agreed. Each cell is the median of five runs.

| Seconds: Varve, PostgreSQL | 10 million facts, 1.5 million payments (`eacf0191`) | 100 million facts, 15 million payments (`12c70bc5`) |
| --- | --- | --- |
| A loss run, with a row for each paid claim | 0.84, 1.88 | 5.4, 9.4 |
| A development triangle | 0.45, 1.79 | 3.8, 6.3 |
| The top ten payees | 0.73, 0.86 | Not run |
| Every payment, sorted by amount | 1.18, 1.46 | Not run |
| The count and sum of all payments | 0.09, 0.10 | 0.97, 0.59 |

For the loss run and the triangle, the aim of twice PostgreSQL's speed is met at 10 million facts, and **missed** at 100 million, where Varve is 1.7 times as fast.
A fresh peer's first loss run took 2.6 s and 9.8 s. The peer stayed within 665 MiB resident.

[`testing/bench/beside_report.py`](../testing/bench/README.md#reports) pulls 400 cached claims a second over HTTP from the smaller store. Each turn has 20 s alone, then 40 s beside one loss run
after another. The peer (`f1c08fe3`) was pinned to four cores of the same machine by `taskset`, and the clients to two more.

| Those cores | Turns | p99 alone, ms | p99 beside, ms | Times: median, and range |
| --- | --- | --- | --- | --- |
| Kept from other programs by `chrt -r 1` | 7 | 0.85 to 1.07 | 0.94 to 1.18 | 1.09, 0.96 to 1.39 |
| Shared with other programs | 5 | 1.1 to 3.9 | 1.4 to 5.0 | 1.26, 1.15 to 4.04 |

The aim of staying within twice the p99 is met on cores of the peer's own. On shared cores one turn was over, most likely from other programs: the p99 alone was 1.1 ms before it and 3.5 ms in the next turn.
The report pays for this by [resting](../docs/guide/queries.md#paging-limits-and-plans). On its own cores the first loss run of a turn took 1 s, and later ones up to 16 s. That first one hardly rests, so the
few reads that meet its collections wait about 10 ms.

### Beside runaway queries

`bin/bench run --facts 600000 --peers 1 --writes 50 --reads 160 --warmup 30 --seconds 60 --runaways N` keeps N of ten kinds of endless query
running. Each stops at its time limit or sooner, and no other read fails. Each cell has two runs on a shared machine, the second at a load average
of 25 to 34 (`39ea287`).

| Whole-claim read: p50, p99 and p99.9 in ms | No runaway | One at a time | Four |
| --- | --- | --- | --- |
| The driver not pinned | 0.48, 5.8, 11; 0.52, 5.9, 11 | 0.47, 6.8, 14; 0.55, 8.5, 15 | Not run |
| Pinned to two cores by `taskset`, with `VARVE_JAVA_OPTS=-XX:ActiveProcessorCount=2` | 0.49, 7.0, 13; 0.54, 7.6, 13 | 0.53, 11.0, 43; 0.56, 10.8, 24 | 0.52, 12.2, 41; 0.51, 18.6, 80 |

The median holds. The p99 rises 1.2 to 1.4 times unpinned, and up to 2.4 times on two cores, most likely in the 100 ms that each new runaway has before it
[rests](../docs/guide/queries.md#paging-limits-and-plans).

## Import

`bin/bench run --facts 250000000 --seconds 0` imports 295.6 million facts, with 25,000 open claims. One run at `81f63d5`, on the same idle machine,
saved 1.76 million a second and had them indexed at 1.73. It ran at about 2.0 million until a large run's worth had been
flushed, and at 1.5 to 1.7 million from then on, when that merge was due. After the first 10 s no window was below 1.5.

## Writes

`testing/bench/indexing.sh 0 --facts 11000000 --open-claims 50000 --writes 30000 --reads 80 --warmup 20 --seconds 10`
offers 30,000 tx/s from eight peers, with every node on one otherwise idle 32-core AMD EPYC virtual machine (`bb79117`).
In each of three runs **the writer held 30,000 tx/s**: all 900,000 transactions were saved, none was refused, and the audit passed.

| At 30,000 tx/s | Three runs |
| --- | --- |
| Commit p50, ms | 18, 24, 36 |
| Commit p99, with the wait behind the same claim's last write, ms | 109, 224, 1,163 |
| Cores: each transactor, the indexer, each storage node | 4.1 to 4.6, 4.0 to 4.4, 1.0 to 1.1 |
| Most unindexed facts on a peer, millions | 1.8 to 2.2 |

That is under 150 µs of the writer's processor time a transaction. The runs last only 30 s, on a small store, and no higher rate was offered.

`bin/bench run --facts 1100000 --open-claims 5000 --peers 4 --reads 40 --warmup 25 --seconds 12` gives the commit at 3,000 tx/s. The two
builds ran alternately on a machine shared at a load average of 30 to 60. The last run of the newer one was cut short.

| | `b399d4c` | `926a249` |
| --- | --- | --- |
| Commit p50, ms | 4.8, 4.2 | 5.4, 4.7, 5.0 |
| Commit p99, ms | 14.4, 12.7 | 27.8, 18.8, 23.4 |
| The writer's cores, in its first 40 s | 1.9, 2.0 | 2.2, 2.4, 2.1 |

The [journal](commit-path.md) has where the time goes, and why a third of PostgreSQL's p99 is **missed**.

**A new transactor warms up** in about 2 s from its file, at 500,000 open claims. With no file it reads storage for a minute or more, and writes meanwhile.
In one run on five shared cores, with one storage node and no standby, such a writer saved about 2,900 of 3,000 transactions a second from 15 s after its start, and had made up
its backlog after 50 s. It refused 2,141 requests, all in the first 15 s. [The journal](warm-file.md) has the runs with a file.

## Failover

These ran in [density tests](#the-density-test), at 3,000 tx/s over 500,000 open claims, with 8,000 to 12,000 reads a second offered, or rising to that. Each of the first three rows is
20 trials, 14 s apart, each fault lasting 3 s. Times are the worst trial's, as the writing clients saw them. The full rate is 95% of the planned one. Pauses and cuts were counted in whole seconds.

| The writer is | Build | Takeovers | Slowest commit | Full rate | Commits that failed |
| --- | --- | --- | --- | --- | --- |
| Killed, and started again | `67967b38` | 20 | 0.67 s | 0.60 s | 0 |
| Paused | `fd82f99e` | 20 | 1.6 s | Within 2 s | 0 |
| Cut off | `fd82f99e` | 20 | 1.4 s | Within 3 s | 0 |
| Killed with its standby, and both started a second later | `021ef8ac` | 1 | Writes resumed after 3.8 s | 6.9 s | 5,911 had no answer in time, and were sent again |

The aims are 2 s until writes resume and 5 s until the full rate, or 15 s when both restart. There was no takeover in the 30 unbroken minutes of run 3, its burst included, nor in an import of
400 million facts on four machines. In those 30 minutes commits stopped four times with no fault of the writer, for 0.12 to 0.44 s, besides the burst. The cause of those stops was not found.

Since these runs, a standby [waits longer](../docs/internals/transactor.md#takeovers) for a writer that still answers it, or that has lately been slow.

## Indexing falls behind

`testing/bench/indexing.sh 60 --facts 2000000 --open-claims 5000 --peers 3 --reads 480 --warmup 25 --seconds 95` freezes
both indexers from second 30 to second 90 of a load of 3,000 tx/s. The defence is turned off with
`VARVE_JAVA_OPTS=-Dvarve.unindexedBytes=1000000000000`. The two ran once, side by side, on a 32-core machine that
was shared and overloaded, so waits are long in both. Memory is that of unindexed facts, in MiB.

| Second | On: tx/s | Writer | Peer | Peer's lag | Off: tx/s | Writer | Peer | Peer's lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 3,091 | 11 | 13 | 0 | 3,083 | 12 | 10 | 0 |
| 50 | 2,772 | 86 | 80 | 0 | 3,069 | 88 | 81 | 0 |
| 70 | 2,737 | 150 | 155 | 0 | 3,074 | 155 | 147 | 0 |
| 80 | 1,047 | 167 | 161 | 0 | 2,781 | 181 | 184 | 0 |
| 90 | 0 | 167 | 161 | 0 | 2,734 | 217 | 202 | 15,290 |
| 100 | 643 | 166 | 176 | 0 | 3,045 | 20 | 11 | 0 |
| 110 | 10,781 | 14 | 9 | 0 | 3,243 | 24 | 4 | 0 |

| | On | Off |
| --- | --- | --- |
| Whole-claim reads that failed | **0** of 39,241 | 213 of 38,595 |
| Their p99, and the slowest | 189 ms, 520 ms | 15 s, failed |
| Commits that were still refused as `overloaded` after retries | 9,567 of 284,997 | 0 |

With the defence, memory stops growing, writes are slowed and then refused, and reads go on. Within 10 s of the thaw
the backlog is indexed. Reads were slowest while the waiting writes then came in. Without the defence the writer keeps
growing, and peers stop following at 192 MiB. No answer was wrong in either, and both audits passed.

### Through a large merge

`testing/bench/indexing.sh 0 --facts 120000000 --peers 3 --reads 480 --warmup 20 --seconds 160` starts 3,000 tx/s about
ten seconds after an import ends, while its 142 million facts are being merged into one run at full speed. It ran once,
on the shared machine.

| Second | 10 | 20 | 30 | 40 | 60 | 90 | 120 | 150 | 180 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Runs | 44 | 42 | 45 | 5 | 6 | 10 | 10 | 9 | 9 |
| Unindexed facts, thousands | 148 | 151 | 211 | 268 | 312 | 175 | 100 | 201 | 0 |

At most 375,000 facts were unindexed after the warm-up, and no write was shed. After the merge there were 5 to 12 runs.
[The half hour at full size](figures-0.2.0.md#at-full-size) has the trend, with paced merges.

## A growing store

What a transaction of the standard load costs the writer, with the store and every limit of a 16 GiB heap divided by 2,500. It is one
thread over storage in memory, so the network and the log are left out. Processor time varied by half on a busy shared machine.
[The program](experiments/filter-files/) ran at `4671c118`.

| Facts | Runs | Requests to storage | Processor time, µs |
| --- | --- | --- | --- |
| 5 billion | 12 | 0.13 | 55 |
| 20 billion | 15 | 0.11 | 35 |
| 50 billion | 14 | 0.12 | 44 |

The aim, both figures within twice those at 5 billion, is met. It rests on the filters' files being in the page cache, which takes about 19 GB at 50 billion facts. Less was not measured.
