# A fault is not overload

## The problem

[The last rule of overload](one-rule-for-a-slow-source.md#overload) was wrong in both directions.

- **It refused reads after faults** ([C161](bugs/C161-reads-while-relays-fail.md)). One round of `bin/faults run --spare-storage --writes 280 --reads 400` on five cores failed 2,293 reads at a known basis, nearly all as `overloaded`.
  Its log shows refusals from the load's sixth second, after a turn to storage, and once with no fault at all. The load never changed.
  A second of slow answers was enough to start them, and the limit then fell to two fetches, so a peer that was a little short refused half of its reads.
- **It refused nothing [at full size](where-the-time-goes.md#why-the-slowest-were-slowest),** where peers fell 23 s behind. It needed 48 fetches, and a driver has 32 threads. By reading, the 11% that were refused there were the driver's own, which gives up on a read that is 4,096 behind.

Reading the code showed a third fault. A call that a ping or a list had overtaken left the crowd, and was never counted into the usual time of a call. So a queue that rose quickly could hide itself for good.

## What tells them apart

A crowd of late fetches looks the same in both. What differs is the demand: an overload asks for more than the peer has ever kept up with, and a fault for what it always did.

| Option | Verdict |
| --- | --- |
| Bear any crowd for 3 s | Tried earlier. It failed 2,267 reads, and made a real overload slow to end |
| Start the clock again at each change of relay | Not built. Full relays make peers move too, so an overload would never be noticed |
| Believe the relay's report of its queue | Not built. It is a median over claims and lists, so it misses full lists, and it knows nothing of links or of the peer's cores |
| Serve the newest first | Not built. The application's pool fills in a third of a second, and its queue is first come, first served |
| **Bear a crowd for 1 s in a surge, and otherwise for 10** | Chosen. A rate only shortens the patience, and never refuses by itself, as it did in [C220](bugs/C220-shedding-never-ends.md) |

The price is that over 24 threads which loop, and each wait 50 ms for ten seconds, now see refusals. A peer cannot tell them from a pool with a queue in front.

Claims, lists and reads of storage now each have a limit of their own, since a relay's lists fill first. A limit moves in proportion to the delay, and can be under one: 500 peers with one list each would still queue for 55 ms.

## Results

The fault run, on five cores of a crowded machine. Each row is one round.

| Build | Reads failed at a known basis | Refused |
| --- | --- | --- |
| The earlier read path, on another day | 28 | |
| Before | 2,293 | 4,454 of all reads |
| The first version of this rule | 69, and 11 | None |
| This rule | 20, 73 and 47 | None |

What is left are time-outs, in two places: the load's first 15 s, while every JVM compiles, and each peer's first turn to storage, when both relays are gone. In the run that was read, the first ten were on a peer whose relay was not hurt.

In the simulation, 32 threads whose link carries three quarters of their reads are refused at once from the fifteenth second, and four seconds at a third of the pace bring no refusal.

Overload on real processes had only five cores of a crowded machine, four peers with 256 threads each, and 12 million facts. The writer's core was full throughout, which delays reads of own writes. **The aim of 99% within 50 ms was not met, and the best rate was not measured.** Each row is one run.

| The limit | Offered a second | Answered | Within 50 ms | Refusals ended after |
| --- | --- | --- | --- | --- |
| The peers' two cores | 20,000 | 8,341 | 69% | 1 s |
| The relay's core, beside two busy loops | 15,000 | 11,368 | 78%, and 94% from the seventh second | 1 s |

In the second, nearly all that was refused from then on were lists. The old rule had 67% there, but its relay's core was not full, so that is no fair pair.
With 32 threads for each peer and 2,000 reads a second, fetches waited only about 16 ms. Nothing was refused, and the drivers fell over a second behind. So **a small pool still hides an overload whose calls are quick.**

## Wrong at first

- **Each kind judged its own overload.** On full cores most threads wait outside their fetch, so the crowd of claims swung from 5 to 228 and claims were never limited. The verdict is now the peer's, on the mean delay and the largest crowd of each 200 ms.
- **The record of the rate rose with the surge,** from 237 to 590 a second in its first calm moments. It now rises only after a calm second.
- **Only a fetch of the same kind could overtake.** Then 48 claims that waited for storage held every turn, which `RelayOverloadTest` caught. Overtaken calls now count into a median instead.
- **A long period counted as a short one,** to excuse a pause. On starved cores every period took 2 s, so ten seconds took a minute.
- **Fetches on full cores were taken to be slow by nature,** at 33 to 52 ms, and the limit rose again. That is no longer believed while a surge makes the peer's timers late. This and the last were mended after the run below, and were not timed by themselves.
- **Youth ended only after 4,000 answers,** which a starved peer may need minutes for. It now also ends after a minute of crowds.

## Cold peers on 32 cores

One run was meant to show cold peers, hurt relays and an overload in turn, with 75 peers, 12,000 reads a second and 50 million facts. **It showed only the first, which misses its target,** because the peers' 14 cores never recovered.
Each driver had 256 threads, where the scenario `cold-peers` has 32 and half the reads. The host took 2.7 cores from the new version, which also logged a trace, and 0.3 from the old. Neither audit finished in the time allowed.

| Thousands answered a second; of those, within 50 ms | 2f0ff918 | This rule, at first |
| --- | --- | --- |
| The first 20 s | None | None |
| From second 30 | 3.4; none | 4.8; none |
| From 100, with a relay halved | 11.2; 0.9 | 11.1; 1.3 |
| From 120, with one paused | 10.7; 2.1 | 11.0; 4.1 |
| From 140, with one killed | 8.2; 0.2 | 12.1; 8.9 |
| 90,000 offered | 9 to 12; 0.1 at most | 16 to 17; 0.1 |

The old version's cells are of one second, and the new one's of ten. Starting 77 JVMs takes 14 cores about 20 s, as it does for the yardstick, and the driver counts a read that is 28 s late as refused.
A likely reason for the slow recovery is that a compiler gets one share of a core among its JVM's 256 runnable threads. That was not measured.
The checks `cold_peers` and `reads_in_trouble` now ask these questions apart.

## Hurt relays and an overload on 32 cores

`reads_in_trouble.py --facts 115000000` ran once at a4d3f46a, on a quiet machine, with a clean audit. **No fault failed a read, but only the pause kept the p99 within twice.**

| | Failed reads | A whole claim's p99, ms |
| --- | --- | --- |
| Usually | | 4.3 |
| A relay paused | None | 7.9 |
| At half speed | None | 28.4 |
| Killed | None | 23.6 |
| From 2 s after the overload | 34 | 21.8 |

The overload reached only 2.0 times the best rate, which was 29,836 reads a second. It answered 58% of that rate. Of its answers, 79.6% came within 50 ms, and 15% in the first 3 s. So all its aims are missed.

## What stands in the way

- **The first second of a surge is let in,** and has to be served. So about two seconds' answers are late in any overload, which is a tenth of one that lasts 20 s.
- **Where the peers' own cores are the limit, the benchmark will hardly show 90%.** Its driver spent 62 µs for each read that was answered, on the same cores, and has to draw every read that is refused too. A higher rate also wakes the compilers, which took 102 µs of a peer's 268 for each read that was answered.
