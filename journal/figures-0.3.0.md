# The figures of 0.3.0

These stood in the manual for that release, in which every read of a claim that had changed was a call to a relay. "This release" is 0.3.0.

## The density test

**The aim is missed.** With 25 peers and their relay on an 8-core machine, a whole claim's p99 was 13 ms on the faster of two machines and 369 ms on the slower, where 0.2.0 had 1.1 to 4.0 s.
Processor time fell by a sixth on average, where the aim is two thirds. No answer was wrong in any run.

The test keeps what decides the result at full size: 25 peers on each machine, 3,000 tx/s and 500,000 open claims, on a store of 400 million facts. Two machines make 4,000 reads a second each,
and the uniform 5% of reads are of closed claims alone. Each run warms up for 300 s, with a relay that was started about 80 s before, and is timed for 150 s.

```sh
hosts.sh ADDRESS import --facts 400000000 --open-claims 500000
hosts.sh ADDRESS density RUN --uniform-closed --remote-peers 0 --start-at …
```

The 15 machines (62 cores) are virtual AMD EPYC machines on shared hosts, with TLS between all nodes. A round trip takes up to 3 ms, through tunnels that use the machines' cores, so messages
are dearer than on a real network, and `fsync` is cheaper than on many disks. **Their speed changed from run to run**, by as much as the difference between the releases' processor times.
This release's peers have default settings and no collector or compiler flags. Those of 0.2.0 have both kinds, as its manual and its script gave them. Each cell is for the first machine, then the second.

| In order of running | 0.2.0 | `873a1d4`, with warm relays | 0.2.0, with this release's writer | `1c4f477` | Aim |
| --- | --- | --- | --- | --- | --- |
| Whole claim p50, ms | 5.3, 10.9 | 1.8, 0.94 | 1.3, 7.9 | 3.6, 0.94 | |
| Whole claim p99 | 4,010, 3,750 | **11,200, 12.0** | 1,140, 3,980 | **369, 12.9** | 5 |
| Its median over windows of 10 s | 79, 197 | 16, 9.4 | 20, 110 | 60, 9.4 | |
| Whole claim p99.9 | 6,030, 4,650 | **15,900, 48** | 2,540, 5,340 | **1,460, 112** | 25 |
| Datalog p99 | 4,160, 3,900 | **11,300**, 24 | 1,360, 4,180 | **541**, 28 | 50 |
| History p99 | 4,160, 3,930 | **11,400**, 20 | 1,290, 4,190 | **449**, 24 | 50 |
| Cores of 8 | 7.1, 7.4 | **6.2, 4.9** | 5.8, 7.2 | **6.5, 5.1** | A third of 0.2.0's |
| Whole claims from storage | | 4.2%, 3.9% | | **6.1%, 6.1%** | 6% |
| Of those, in one round trip | | 99.8%, 99.9% | | 99.8%, 99.9% | 90% |
| Commit p99, ms | 186 | **17.5** | 120 | **38.7** | 15 |

- Both runs of 0.2.0 had a stall of 3 to 6 s, which makes their p99. In `873a1d4`'s, the first machine began the timed part 17 s behind, from compiling, and took 40 s to catch up.
- Both runs of this release had one stop of commits, of 0.7 and 1.2 s, whose cause was not found. In their other windows the commit p99 was 8 to 16 ms.
- What is left is calls and wake-ups: each costs 150 to 200 µs on so crowded a machine, and there is about one call for each claim. [The journal](relay-cache.md) has the profile, the other runs, and a faster design that is not shipped yet.
- Not run: a threefold burst, a machine held to half its cores, and a cold restart of all peers.

## Peers on machines of their own

One more run of `1c4f477` had 25 peers on a machine with no relay, reading 4,000 times a second through the two relays, which had only four peers each beside them
(`--peers 4 --remote-peers 25`). 0.2.0's peers could not hold that load. These did, on 3.7 cores, and no read failed at any time.

| Whole claim on that machine, ms | p50 | p99 | Aim for p99 |
| --- | --- | --- | --- |
| 80 s with no fault | 2.9 | **11.9** | 10 |
| The 10 s in which one relay was paused | | **594** | |
| The 10 s in which the other was killed | | **533** | |
| The next 50 s after each, by windows of 10 s | | 9 to 27 | |

Datalog's p99 was 33 ms and history's 22, with no fault. Each fault lasted 20 s. The aim of a p99 within 2 times over the minute of a lost relay was not computed;
over the whole run of 230 s, with both faults and a restart of the transactors, it was 82 ms.

## Failover

These ran during the warm-ups of [density tests](#the-density-test), at 3,000 tx/s over 500,000 open claims, with reads rising to 8,000 a second. Each row is
20 trials, 14 s apart, each fault lasting 3 s (`testing/bench/failover.sh`). Times are as the writing clients saw them, in whole seconds. The full rate is at least 2,700 tx/s with no refusal.

| The writer is | Takeovers | Slowest commit | Full rate, worst trial | Commits refused |
| --- | --- | --- | --- | --- |
| Paused | 20 | 1.6 s | 1 s | 0 |
| Cut off | 20 | 1.6 s | 2 s | 0 |
| Killed, and started again | 20 | Every second had commits, but some were refused | **13 s**; 7 s in one more trial, and at most 5 in the rest | **8,218** of 900,000, in four trials |

The aims are 2 s until writes resume and 5 s until the full rate. Kills **miss** the second: the successor is then a JVM 11 s old, which has spent 4 to 9 s of that
reading its 1.3 GB [warm file](../docs/internals/transactor.md#a-warm-transactor). No takeover happened without a fault in those runs.

With both transactors killed and restarted at once, in one trial, writes resumed after 4.0 s and the full rate after 12.6 s, against an aim of 15. Meanwhile 8,033 commits were refused or
had no answer in time. Thirty minutes of unbroken load, and an import, have not been watched for needless takeovers on this release.
