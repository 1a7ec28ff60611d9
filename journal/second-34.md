# Second 34, and whose compiling it is

In every run of the main job, a claim's p99 doubled from second 34 of the timed 40. Most of the slowest reads waited for a core, and compilers took a third of the peers' time.
**The cause is one branch in the load's driver, and no change to Varve can end it.** The driver has been left as it is, so that the number is taken as it was for 0.6.0.

## Method

Three reading drivers made 160 reads a second each, on two cores of a crowded machine, with 30 million facts and 300 transactions a second. The warm-up and ramp were the main job's.
Each had `-XX:+UnlockDiagnosticVMOptions -XX:+LogCompilation`, and [a script](experiments/second-34/compilations.py) read the logs. A compilation's time is by the clock, so it errs high, most of all while the three start.

## The cause

`Plan.stageAt` returns from its loop's first turn for as long as the warm-up lasts. The optimizing compiler leaves out a branch that has never been taken.
So at timed second 0 each driver throws away the code that draws its reads: `Crew.callNext`, `Crew.prepare` and `Reads.draw`, which hold nothing of Varve.
It compiles them again after 5,000 calls, and **5,000 draws at 144 a second take 34.7 s.** All six drivers of two runs did so between seconds 34 and 37, for 0.4 to 1 s each.
For 75 drivers that is 30 to 75 core-seconds at one moment, on 14 cores of which half are free.

[A patch](experiments/second-34/no-branch.patch) finds the stage with no branch. With it, one run on the idle machine of 32 cores had a p99 of 3.8 ms and a p99.9 of 9.4. A peer took 362 µs for a read, of which compiling was 86.

| From second | 0 | 10 | 20 | 30 | 32 | 34 | 36 | 38 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 of 2 s, ms | 4.3 | 4.1 | 3.5 | 4.7 | 3.0 | 3.3 | 3.1 | 8.0 |

The drivers end in [the last window](timing-the-short-path.md#the-last-two-seconds). [Timing the short path](timing-the-short-path.md) has the runs with the driver unchanged.

Wrong guesses:

- That methods which run once a read are optimized at a peer's 16,000th to 22,000th read. They are at about its 5,500th, a minute before the timing starts. What follows is rarer code, and code that was thrown away.
  This may be the compiling [at full size](where-the-time-goes.md) too, where a peer at a quarter of the load needs over two minutes for so many reads.
- That a log from all 75 drivers would show it. The host took 11.7 cores in that run, and one compilation lasted 20 s. Three drivers on two cores showed it at once.

## Whose compiling it is

These are ms of one driver, as the mean of three, by the owner of the method that was compiled.

| | Varve's | The driver's | The JDK's, for either | The quick compiler |
| --- | --- | --- | --- | --- |
| The first 180 s, before | 3,030 | 4,070 | 4,950 | 3,140 |
| After | 2,420 | 3,390 | 4,820 | 3,020 |
| The timed 40 s, before | 220 | 1,200 | 150 | 40 |
| After | 130 | 960 | 190 | 40 |

So three quarters of the timed compiling is the driver's own, and a tenth is Varve's. The driver's figures differ only by chance. Most of the JDK's is in the first 6 s, for linking lambdas and checking certificates.
**The target of 3 s in three minutes is missed.** What is left of Varve's is about 200 compilations. Only `PeerCache.join` and the walker's `row` take over 0.1 s, since rare branches have them compiled again.

With only the quick compiler, which the target does not allow, one run of 30 s had a p99 of 3.9 ms, and about 3 in most windows. A call then took 374 µs. So ending all compiling would not by itself reach 3 ms.

| Change | Its gain |
| --- | --- |
| `Fetcher.fetch` is split into a lone fetch, a batch and a date, and `Call` is a unit of its own | It had loops, so it was optimized after 1,800 calls, with the whole way to the socket in it, and again after each rare branch: five times, for 0.86 s. Its successors take about 0.2 s |
| `Layer.find` guesses from a layer's end, where the members that were born in it lie | The search was 4% of a claim's call. With the split and the denser layers, a call took 218 µs against 222, which is within the noise |
| No stream in `forkFrom` or over a query's arguments | They were a sixth of a query's call and a ninth of a history's: 193 and 235 µs against 220 and 276 |

The rest of a claim's call is flat: the walk 44%, the kernel 17%, TLS 9%, unpacking 8% and the cache 4%.

## Seven cores

**That target is missed.** On 7 cores in place of 14, in one run with the driver unchanged, 2.7% of claims were refused and the median was 66 ms. No answer was wrong.
The cores were full. On 14 the peers use 5.6, of which the drivers' own threads have 1.3 and compilers 1. Full cores made a call take 343 µs, not 245.

## The first answer

[`PeerStart`](experiments/peer-start/PeerStart.java) ran three times for each row, on two cores. Nearly half of a start is the compilers, which follow whatever else is done.

| | Processor seconds | Classes |
| --- | --- | --- |
| Before | 2.90, 2.89, 2.77 | 4,420 |
| BoringSSL in a class loader of its own, without Netty's `OpenSsl` | 2.34, 2.33, 2.30 | 3,670 |
| Unpacked without Netty too, and Varve's own log without Logback's patterns | 2.01, 2.05, 2.09 | 3,490 |

The loader makes safe what [was not kept](thin-peer.md#what-was-not-kept) before. A node that also serves TLS now has two copies of the library. An application with its own logging gains less from the last row.

**The target of 1.6 is missed.** The engine, the feed and the client of storage were already left unloaded. The largest part now is the JDK's table for P-256, about 0.3 s, which the first check of a certificate builds.
BoringSSL could check the chain, but we know of no way to give it a trusted authority through its bindings. Then come 390 lambdas, and Jackson's parser for the cluster file.

## A busy spell under overload

A peer in a [spell](short-path.md#one-busy-peer) makes no calls, and so could refuse nothing. At 12,600 reads a second on four shared cores, it answered 7,200 a second, and only 79 within 50 ms. A peer that was in no spell answered 5,500 that soon.
A spell now ends after a second in which 24 reads were under way on average, and took 20 ms on average. Threads that merely loop do not end it, since their reads are quick.
The simulation shows both. Two later runs on real processes answered over 5,000 a second promptly, but neither is known to have been in a spell, so the gain is not measured.

`bin/rivals` had been slow in its first windows on crowded cores, and the minute's bar after a queued call was suspected. A trace showed that the spell was never barred.
It took 4.3 s to count enough repeats, 1.5 s to open the runs and 0.8 s to hand the cache over. Threads that reached the count together also reset it for each other, which is mended.

## Java 21

The tests were compiled for it outside the build, with previews on. `RandomPullTest`, `RandomHistoryTest`, `PullTest` and `FamilyTreeTest` passed with 100 seeds.
A driver on Java 21 read and wrote through a relay for 40 s with every value checked, and the audit passed.

The tests of policies and forks need a node in the same process, and so Java 25. [A script](experiments/policies-on-21/run.sh) runs `RandomPolicyTest` against real nodes instead, and restores them from a backup half way through each seed.
Every read agreed with the model, in 8 seeds with the peer on Java 21 and in 4 more on 25. The backup is of the whole database, so the fork loses no transaction.
