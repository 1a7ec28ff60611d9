# Timing the short path

The [short path](short-path.md), the [walker](one-walker.md), the [new calls](one-rule-for-a-slow-source.md), the [relay's loops](relay-loops.md) and the [writer's changes](commit-tail.md) each give their own gains, from a crowded machine.
This page has them together, on an idle virtual machine of 32 AMD EPYC cores. Two commits ran in turn, three times each, and each table is from another machine.

```sh
bin/bench run store --facts 115000000 --seed 77
bin/bench run full --facts 115000000 --seed 77 --warmup 130 --ramp 60 --seconds 40
```

No read failed, no answer was wrong, and every audit passed. Each commit used its own driver. The newer one also samples the scheduler for one claim in eight, and has the same load and flags.

## First step: the path is replaced

12cfd13c has the new wire, walker, calls and claim loops, and no hashes or shared file.

| | 0.6.0 | 12cfd13c |
| --- | --- | --- |
| Whole claim, median, ms | 1.09, 1.01, 0.97 | 0.74, 0.72, 0.76 |
| **p99** | **18.2, 14.1, 13.1** | **8.0, 5.4, 6.8** |
| p99.9 | 64, 43, 34 | 25, 17, 20 |
| Own write, p99 | 23.9, 18.2, 18.4 | 9.5, 7.9, 10.1 |
| Datalog, p99 | 22.8, 17.0, 15.6 | 10.1, 6.9, 8.5 |
| History, p99 | 24.8, 18.2, 16.3 | 10.2, 6.3, 8.1 |
| Commit, median | 2.9, 3.4, 3.2 | 2.5, 2.5, 2.9 |
| Commit, p99 | 14.8, 42.8, 26.1 | 12.3, 12.1, 16.2 |
| A peer's µs for a read | 704, 653, 615 | 603, 577, 594 |
| Of that, compiling | 304, 267, 246 | 288, 262, 275 |
| A relay's | 323, 282, 303 | 234, 219, 260 |

**A wrong guess.** Fewer classes were to mean less compiling, and it did not fall at all. The timed seconds are those in which a peer makes its 16,000th to 22,000th read, and that is when every method that runs once a read reaches the optimizing compiler.
It compiles a chain of short methods once for each link, with all that lies below. [That count proved wrong](second-34.md#the-cause) too.

## Second step: fewer units of compilation

The second column is bacecfdf with the peer's changes from 261beed8 to 4490302f. It has barriers between the stages of a pull, a smaller cache, short time slices for the relay's claim loops, and the writer's changes.

| | 12cfd13c | With those |
| --- | --- | --- |
| Whole claim, median, ms | 0.96, 0.75, 0.82 | 0.72, 0.63, 0.69 |
| **p99** | **10.6, 6.1, 7.4** | **6.1, 4.1, 5.4** |
| p99.9 | 50, 18, 21 | 15, 10, 17 |
| Own write, p99 | 22.0, 8.6, 12.4 | 7.2, 5.2, 7.7 |
| Datalog, p99 | 12.9, 7.4, 9.5 | 9.3, 5.6, 7.7 |
| History, p99 | 12.4, 7.3, 9.3 | 9.4, 5.4, 7.4 |
| Commit, median | 3.7, 2.6, 3.2 | 2.7, 2.3, 2.7 |
| Commit, p99 | 26.2, 11.3, 51.5 | 9.7, 8.3, 11.3 |
| A peer's µs for a read | 687, 626, 632 | 487, 434, 480 |
| Of that, compiling | 315, 301, 296 | 179, 155, 183 |
| A relay's | 278, 223, 263 | 240, 206, 242 |
| Cores of storage; of transactors | 1.6; 1.9 | 1.2; 1.3 |
| A peer's resident memory, MiB | 542, 541, 542 | 459, 468, 457 |

## Together, beside 0.6.0

This machine was quicker than the other two, for both versions.

| | 0.6.0 | 052a0357 |
| --- | --- | --- |
| Whole claim, median, ms | 0.87, 0.81, 0.86 | 0.62, 0.59, 0.62 |
| **p99** | **11.7, 7.0, 8.6** | **4.5, 4.3, 4.8** |
| p99.9 | 45, 20, 23 | 11, 10, 17 |
| Own write, p99 | 18.8, 9.5, 13.6 | 5.9, 5.3, 6.7 |
| Datalog, p99 | 13.8, 8.4, 9.7 | 6.1, 5.7, 7.0 |
| History, p99 | 14.6, 8.7, 10.4 | 6.0, 5.7, 7.4 |
| Commit, median | 2.6, 2.4, 3.0 | 2.3, 2.2, 2.4 |
| Commit, p99 | 32.5, 11.2, 41.0 | 8.1, 7.6, 10.3 |
| A peer's µs for a read | 565, 534, 551 | 427, 402, 437 |
| Of that, compiling | 218, 206, 208 | 156, 146, 169 |
| A relay's | 281, 248, 289 | 209, 195, 226 |

In each run of 052a0357, the p99 of 2 s windows about doubled at second 34.

## Denser layers, beside 0.6.0

cf5bf4b6 adds denser layers, the relay's stamps, the new rule of overload and [the peer's smaller units](second-34.md). The driver's drawing and checking are unchanged.

| | 0.6.0 | cf5bf4b6 |
| --- | --- | --- |
| Whole claim, median, ms | 1.18, 0.81, 1.16 | 0.64, 0.64, 0.63 |
| **p99** | **16.5, 6.7, 27.4** | **4.3, 4.1, 4.7** |
| p99.9 | 56, 19, 78 | 10.3, 9.9, 12.6 |
| p99 of seconds 34 and 35 | 14.9, 8.1, 26.5 | 6.3, 4.5, 10.4 |
| p99 of the last two seconds | 25.9, 12.7, 42.5 | 8.8, 7.5, 10.7 |
| Own write, p99 | 21.1, 9.3, 45.3 | 5.8, 5.4, 6.3 |
| Datalog, p99 | 18.9, 8.1, 26.6 | 6.3, 5.3, 7.3 |
| History, p99 | 20.1, 8.4, 29.1 | 6.1, 4.9, 7.4 |
| Commit, median | 6.6, 2.4, 4.4 | 2.4, 2.4, 2.5 |
| Commit, p99 | 35.3, 10.4, 174 | 8.6, 9.3, 8.4 |
| A peer's µs for a read | 718, 548, 735 | 440, 425, 408 |
| Of that, in the call | 343, 287, 353 | 243, 241, 234 |
| Of that, compiling | 326, 219, 330 | 167, 154, 145 |
| A relay's | 298, 249, 317 | 215, 205, 238 |
| KB a read | 4.2, 4.1, 4.3 | 3.7, 3.6, 3.7 |
| A peer's resident memory, MiB | 547, 549, 547 | 436, 440, 442 |
| First answer with all starting at once, median s | 27, 21, 25 | 17, 17, 19 |
| Cores that the host took | 1.5, 0.0, 0.3 | 0.0, 0.1, 0.0 |

**The p99 is under 5 ms in all three runs, with little slack, and 3 ms is missed.** The host disturbed the first and third runs of 0.6.0, so the second pair is the fair one. There a peer takes 0.78 of the time, against a target of half, and a relay 0.82, against 0.6.
These waits and a peer's time are level with those of 052a0357 above, on another machine. So the later changes show no gain in them.

## The release, beside 0.6.0

The manual has these figures. The release differs from 43e18110 only by [C363](bugs/C363-storage-let-go-under-a-read.md) and in sealing. The host took no cores.

| | 0.6.0 | 43e18110 |
| --- | --- | --- |
| Whole claim, median, ms | 0.84, 0.78, 0.89 | 0.61, 0.58, 0.62 |
| **p99** | **8.2, 6.2, 13.3** | **4.4, 4.2, 4.3** |
| p99.9 | 23, 17, 38 | 12.2, 10.6, 12.0 |
| Own write, p99 | 11.5, 9.3, 20.6 | 5.6, 5.1, 7.5 |
| Datalog, p99 | 9.5, 7.2, 15.0 | 6.1, 5.5, 5.5 |
| History, p99 | 10.4, 7.3, 15.8 | 6.3, 5.8, 5.2 |
| Commit, median | 2.5, 2.5, 3.0 | 2.3, 2.1, 3.0 |
| Commit, p99 | 13.4, 13.6, 107 | 8.1, 7.6, 37.6 |
| A peer's µs for a read | 548, 527, 550 | 424, 398, 404 |
| Of that, in the call | 292, 280, 300 | 235, 221, 240 |
| Of that, compiling | 212, 207, 207 | 160, 150, 136 |
| A peer's compiling since its start, s | 11.6, 11.0, 10.9 | 8.5, 8.3, 8.1 |
| A relay's µs | 273, 243, 297 | 207, 194, 218 |
| A peer's resident memory, MiB | 542, 547, 551 | 437, 442, 440 |
| First answer with all starting at once, median s | 21, 21, 20 | 17, 16, 16 |

Both versions' commits were slow in the third pair. That was not traced, though [commits wait for the one disk](commit-tail.md). The benchmark sets its relays' first heap itself, so they grew theirs, which the release's do not.

## The last two seconds

[A script](experiments/last-seconds/tail.py) cut those runs' waits finer.

| A claim's p99, ms, from second | 0 | 34 | 36 | 38 | 39.8 | 39.9 | 39.95 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 43e18110 | 3.8, 3.6, 4.0 | 7.8, 4.9, 6.0 | 5.2, 2.9, 4.9 | 7.3, 6.8, 4.5 | 4.5, 15, 5.9 | 7.5, 11, 8.0 | **86, 34, 38** |
| 0.6.0 | 8.2, 5.8, 8.8 | 9.7, 5.8, 25 | 4.7, 5.6, 7.8 | 5.2, 9.5, 46 | 9.4, 13, 21 | 9.3, 16, 25 | **27, 37, 126** |

**The last 50 ms are the worst, in both versions, and that is when the drivers end.** A driver's workers hold its next six reads, which is about 40 ms. Once there is no seventh, the other 26 wake and end, so some 2,000 threads do while the last reads are made.
That is by reading the driver. The whole two seconds had 13.6, 11.4 and 7.7 ms, and 7.3, 6.8 and 4.5 without their last fifth of a second. What is left above 4 was not traced.
Leaving out the last tenth of a second lowers a run's p99 by only 0.1 ms. The driver was left as it is.

## Short time slices for readers

The slowest hundredth mostly waits for a core, as [a relay's claims did](relay-loops.md). So [a script](experiments/last-seconds/slices.py) gave the reading threads of 11 drivers on two cores a slice of 100 µs, in every other 10 s of one run.
The p99 of claims was 5.0, 6.0, 6.6, 4.9 and 5.6 ms without it, and 3.5, 5.7, 2.8 and 3.8 with it. The 5.7 holds second 34. That run's writer was starved and commits failed, so own writes are left out.

It is not in the product. The threads are the application's, and a peer on Java 21 cannot make the system call.

## Faults, beside 0.6.0

One driver ran `bin/bench run SCENARIO tiny --relays 3` on 0.6.0 and then on 43e18110, with some runs shortened. That is 320 reads and 100 writes a second, on four cores that other work often filled.
So **these show only gross differences.** Every audit passed, and no answer was wrong.

| | 0.6.0 | 43e18110 |
| --- | --- | --- |
| `relay-faults`: failed reads; p99 halved, paused and killed, ms | None; 342, 15, 23 | None; 20, 5, 5 |
| `losses`: failed reads; writes resumed after a pause and a kill, s | None; 1.6, 0.4 | None; 1.5, 0.4 |
| `cold-writer`: failed reads; writes resumed, s; failed commits | None; 6.9; 237 | None; **7.8; 310** |
| `cold-peers`: failed reads; first answer, s | None; 5.9 | None; 4.4 |
| `cold-relays`, twice: failed reads | 0, 1 | **1,066, 28** |
| Reads a second that came within 50 ms | 90, 68 | 0, 156 |
| The relays were warm after, s | 36, 35 | Never, 25 |

**Cold relays failed more reads than in 0.6.0, both times.** In the first run the new version was already 22 s behind before the fault, on starved cores. In the second it was not, and the 28 were time-outs.
The likely cause is that a peer now waits for a relay that is filling its cache, and does not turn to storage. That was not traced. The scenarios of zones, overload and delay are not in this comparison.

## The targets

| Target | Outcome | Measured cause of a miss | Next step |
| --- | --- | --- | --- |
| p99 of 5 ms; p99.9 of 15; memory | Met in every run | | |
| p99 of 3 | 4.2 to 4.4 | 83 to 91% of the slowest wait mostly for a core, which compilers take in bursts | Time short slices on 32 cores, and let an application ask for them |
| Own write, Datalog and history within 7 | Met, but for one own write of 7.5 | In that run commits had a p99 of 38 ms | Time it with the log on its own disk |
| A peer at half the time | 0.73 to 0.77 | Compiling takes 150 µs, of which [three quarters is the driver's](second-34.md#whose-compiling-it-is). The call takes 0.8 of 0.6.0's, and is flat: the walk 44%, the kernel and TLS 26% | Check answers outside the driver's JVM. Then build rows only as they are read |
| A relay at 0.6 | 0.73 to 0.80 | [Flat](hurt-relays.md#the-rest-is-flat): sockets and TLS 33%, queries 20%, the feed 17% | Loops without Netty, and less garbage in queries |
| 7 cores | [2.7% refused](second-34.md#seven-cores), in one run of an earlier build | The cores are full. Peers take 6.1 of 14, the driver's own threads 1.3 of them | As for a peer's time |
| First answer in 1.6 s | [2.05](second-34.md#the-first-answer) | The JDK's table for P-256, and 390 lambdas | Check the chain in BoringSSL, and link lambdas in the build |
| 3 s of compiling | 8.1 to 8.5 in a driver | Varve's own is 2.4 s. The rest is the JDK's, the quick compiler's and the driver's | The same two |
| A claim under a policy at 1.2 | [1.23 to 1.47](one-walker.md#rights) | The pass over a family's attributes, and judging parties | Keep each layer's links |
| A scan under one at 2 | [3 to 5](one-walker.md#scans) | It decodes 2.2 datoms for each | Bitmaps of families that outlive a request |
| HTTP at twice PostgreSQL | [0.46 to 0.63](rivals-0.7.0.md) | [The client alone takes what the aim allows](read-log-cost.md#after-the-short-path), and each reply waits for a sync | One sync for all callers, and a platform thread for a busy connection. Neither reaches it |
| Embedded claims no slower; a worklist at twice PostgreSQL | [Met](rivals-0.7.0.md#beside-060) | | |
| No feature a tenth slower | [First reads, small histories and many referrers are](every-feature-0.7.0.md#on-an-idle-machine) | A call in place of a shared file | Keep the values of a list in the peer. The call itself stays |
| The model agrees, on Java 21 and 25 | [Met](second-34.md#java-21) | | |
| Faults no worse | Not shown. Cold relays failed more reads | Not measured | Run every scenario of both versions on 32 cores, cold relays first |
| Fewer lines | The path has 14,897 against 15,885. Its modules have 35,075 against 34,336 | `db` grew by 1,862, of which rights are 417 | |

The path is the packages `peer.relayed`, `db.pull` and `runtime.net`, with the modules `feed` and `relay`. Its modules are `peer`, `db`, `feed` and `relay`.
