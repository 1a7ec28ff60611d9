# What the slowest commits wait for

## The problem

Under the full load a commit took 2.9 ms at the median and 14 at p99, where the yardstick's p99 is 2.8. One whole claim in eight is an own write, read on another peer,
and that waits until its relay has the transaction. The aims were 2.2 and 7 ms.

## Method

[A patch](experiments/commit-tail/) against `c304d416` stamps each hop, and adds switches that take turns every 0.7 s in the same warm processes.
It ran six times on an idle machine of 32 cores, and the figures pool those runs: about 55,000 commits for each row. Every audit passed.

```sh
hops.py SAVED base,flight=1,… full --peers 27 --facts 60000000 --open-claims 100000 --warmup 32 --ramp 15 --seconds 34 --dir STORE
```

The warm-up is short, so compilers were busier than in `bin/bench run full`. One slow sync can move a row's p99 by 2 ms.

## The tail is waits for a core

| µs | To the writer | Judged | Waits for a slot | To a member | Waits for its disk's thread | Sync | Vote | Reply | Caller wakes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median | 310 | 180 | 290 | 220 | 440 | 710 | 330 | 360 | 50 |
| From p98 to p99.9 | 1,910 | 780 | 2,160 | 960 | 950 | 1,420 | 1,620 | 2,400 | 90 |

No hop stands out: all but the last grow two to seven times. The writer's network threads stood in the run queue for 60% as long as they ran, and the members' for 65 to 80%.
The writer and its standby used 1.8 of their 3 cores, and the members 1.7.

| Each by itself | Commit p50, ms | p99 | A relay has it, after the caller: p50 | p99 | Reads that wait for that, a second | Their p99 | Cores: writer | Standby | Members | Relays |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| As it was | 2.9 | 11.8 | 0.8 | 8.1 | 1,443 | 6.1 | 1.37 | 0.45 | 1.66 | 3.48 |
| The log is not synced, to see the disk's part | 1.7 | 10.7 | 0.9 | 8.0 | 1,425 | 6.6 | 1.49 | 0.49 | 1.64 | 3.53 |
| No cache is saved | 2.8 | 12.4 | 0.8 | 7.1 | 1,465 | 5.8 | 1.34 | 0.41 | 1.69 | 3.34 |
| Keepers write 256 KiB at a time, with rests | 2.9 | 11.9 | 0.8 | 8.2 | 1,422 | 6.2 | 1.34 | 0.45 | 1.71 | 3.42 |
| And so do the saves | 2.8 | 11.4 | 0.8 | 7.7 | 1,476 | 5.9 | 1.34 | 0.46 | 1.71 | 3.47 |
| **One append in flight** | 3.0 | 14.4 | 0.6 | 7.2 | 1,152 | 5.6 | **1.16** | 0.46 | **1.30** | 3.35 |
| Appends at least 1 ms apart | 3.0 | 14.1 | 0.7 | 8.4 | 1,284 | 6.5 | 1.21 | 0.49 | 1.40 | 3.49 |
| **Relays poll again at once,** not after 1 ms | 2.9 | 12.7 | **0.5** | 7.2 | **1,012** | 6.2 | 1.43 | 0.46 | 1.68 | 3.53 |
| Relays poll every 10 ms, and **the standby replays 200 a second** | 2.6 | 10.5 | 1.6 | 10.8 | 1,862 | 6.5 | 1.36 | **0.23** | 1.75 | 3.36 |
| Compilers, collectors and savers at nice 19 | 2.8 | 10.7 | 0.8 | 6.5 | 1,478 | 5.2 | 1.35 | 0.45 | 1.68 | 3.41 |
| The three in bold, nice 19 and small writes together | **2.5** | **9.0** | **0.4** | **5.1** | 1,007 | **4.2** | 1.21 | 0.21 | 1.39 | 3.34 |

**The wrong guess was the disk.** [An earlier entry](slowest-requests.md) had found the slowest commits beside other writes, and pacing the keepers was built first. But with no sync at all, the p99 hardly moved.
The sync is 1.2 ms of the median, since three members share one device here.

The rows with fewer appends had a worse p99. Their slowest commits spent twice as long in the sync itself, which fewer appends should not cause, and the last row has one append too.
So that is taken for chance, which is not proved.

## What was kept

- **One append in flight,** for 15% of the writer's time and 22% of the members'. Each millisecond that the quickest appends take allows one more, so members in other zones still get up to four. So do long groups.
- **Relays poll every 0.25 ms at most,** which keeps a request out while an append commits. Polling every 10 ms would have saved them 3%, and doubled the median time until they have a transaction.
- **A standby replays 200 transactions a second** after its first 50,000. It used to replay each 30 ms of the feed at once, on every core that it shares with the writer.
- **Appends have network loops of their own.** The slowest commits met a keeper's write three times as often as others did, and pacing the disk changed nothing. That left the loop that reads a 4 MiB segment.
  In one run on a crowded machine, only the first member had the change. An append reached it in 0.7 ms at p99 and 2.1 at p99.9. The other two took 1.3 and 1.5, and 5.3 and 4.7.
- **A young collection every 5 s,** not every second, since [half of one is a fixed cost](relay-loops.md). Its gain was not measured by itself.

## Priorities, not kept

These ran at 700 tx/s on a crowded machine, with the three members on one core and both transactors on another. Only the p90 is steady enough to compare.

| One run, in turns | As built | C2 at nice 5; 10; 19 | ZGC's workers at 19 | Savers and keepers' threads at 19 | All of them, and C1, at 19 |
| --- | --- | --- | --- | --- | --- |
| Commit p90, ms | 11.5 | 9.7; 9.0; 10.0 | 9.8 | 11.1 | 6.4 |

So the gain comes of holding back the compilers and the collector. A node that has run for long compiles little, and one that has just started under load needs its compilers most.
A collector that is held back on full cores stalls every thread. Neither harm was measured, and a tenth of the p99 did not seem worth them.

Short time slices for the network loops, the followers and the log's thread gained nothing by themselves: a p99 of 20 ms against 18 in one run, and 56 against 36 in another.
Those threads are probably too busy for it. The appends' new loops have them, as a relay's claim loops do.

## The highest rate

`bin/rivals` had stopped at 24,700 tx/s. [`flood.py`](experiments/commit-tail/flood.py) keeps 1,000 commits in flight on one connection. On six crowded cores, no thread of the writer took over 10 µs a transaction,
and the client's busiest took 15. The indexer took 141 µs, and the writer 86.

| Bound on unindexed facts, MB | 30 | 60 | 168, the default | 60, with a gentler brake |
| --- | --- | --- | --- | --- |
| Thousand tx/s | 9.3 | 12.2, 12.3 | 17.2, on full cores | 11.4, 13.2 |
| Most unindexed, MB | 21 | 42, 42 | 126 | 58, 57 |

**So the limit is the bound, over the time that a fact takes to be indexed.** From half of the bound, the writer admits at most 10.5 MB of requests a second.
On 32 cores, 15,000 tx/s of the standard load left up to 0.9 million facts unindexed, which is 2.2 s of writes. By arithmetic the brake then comes on near 30,000. The run's higher rates were cut off by its time limit.

[A brake that starts from nothing](experiments/commit-tail/gentle-brake.patch) gained nothing on these cores, and came close to refusing writes. The next step is a larger bound, which relays and peers that follow the feed must hold too, or a quicker flush.

## Failover

The writer was killed at 1,500 tx/s, with every process on six cores of a crowded machine. After a run's first kill, the successor had been restarted about 45 s before.

| One run each | The machine's load average | Writes resumed after, s |
| --- | --- | --- |
| With these changes | 130 | 0.49, **2.42** |
| `35644b19` | 60 to 100 | 0.38, 0.45 |
| With these changes | 70 | 0.77, 0.43, 0.42 |

In the slow one the successor was writing within a second, and the peer then had no answer for 1.5 s more. The writer reported no wait over 0.21 s in that time.
Cold code on starved cores would explain it, but it was not traced, and the older build did not run under that load.

## Stops

C159 stays open. No timed commit of the six runs took over 39 ms. On the crowded machine, stops came in two kinds:

- **The disk.** In stops of 0.1 to 0.3 s, commits waited for the members' disk threads, and the writer's timers were on time.
- **The first seconds of a load,** with waits of up to 2.3 s while the writer reported 0.3. Every process was compiling on the same six cores. A peer now logs its own wait, so such a gap shows.

Rehearsing whole writes before taking the lease was not built.

A saved deletion of 300,000 refs stopped other writes for 0.47 s, against an aim of 0.1. The log took 82 ms and the serial stage 366: about 250 to link the facts into novelty, and 95 for the current values.
Forking the latter would save a fifth. The aim needs the links to be made before the transaction's turn, which was not built.

## Traced again

[The same trace](experiments/commit-tail/second-trace.patch) ran once on the release's writer, for two minutes on an idle machine of 32 cores. Eight variants took turns, each with about 42,000 commits. The audit passed, and no commit took over 42 ms.

```sh
hops.py SAVED base,always=1,flight=2,slice,nice,nosync=1,wide,wide+nosync=1 full quick --peers 27 --warmup 35 --ramp 15 --seconds 120 --cores peers=8,network=7 --dir STORE
```

| µs | To the writer | Judged | Waits for a slot | To a member | Waits for its disk's thread | Sync | Vote | Reply | Caller wakes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median | 190 | 120 | 660 | 190 | 120 | 650 | 190 | 300 | 50 |
| From p98 to p99.9 | 750 | 320 | 2,340 | 440 | 370 | 2,100 | 610 | 1,010 | 70 |

| Each by itself | Commit p50, ms | p99 | Cores: writer | Members |
| --- | --- | --- | --- | --- |
| As built | 2.5 | 7.8 | 1.14 | 1.31 |
| Network threads [prepare without limit](commit-stops.md#the-sockets-backlog-proved-and-ended) | 2.5 | 8.7 | 1.22 | 1.33 |
| Two appends in flight | 2.4 | 7.4 | 1.37 | 1.63 |
| Short time slices for the writer's loops and the log's thread | 2.5 | 7.6 | 1.18 | 1.22 |
| Compilers, collectors and savers at nice 19 | 2.4 | 8.3 | 1.15 | 1.26 |
| Six cores for the transactors and six for the members, not three each | 2.5 | 7.6 | 1.23 | 1.42 |
| **The log is not synced** | **1.3** | **5.8** | 1.50 | 1.42 |
| Both of those | 1.3 | 4.2 | 1.62 | 1.54 |

**The limit has moved from the cores to the disk.** A commit waits for its own sync, and for most of the append before it, which is mostly a sync too. Those two waits are over half of the median and of the tail.
Twice the cores no longer help, unless the sync is gone. Here three members, the keepers and the relays share one virtual disk, to which they wrote 64 MB/s.

Differences of under a millisecond in the p99 are within chance. A second append gains 0.1 ms for a fifth more processor time, so nothing was changed.
