# The figures of release 0.2.0

These stood in the manual until the [read path](relay-cache.md) and [takeovers](takeovers.md) changed. They describe `9a3851a` and the commits before it.

## At full size

**Varve took that load for 30 minutes with no wrong answer, at a median of 1.1 ms. The p99 was 13 s, so the aim is missed by far.** One of the twenty machines
of peers could not keep up for half of the run. The other nineteen had 63 ms, and the best 10 seconds of all twenty 20 ms.

| Machines | Cores, GiB | Ran |
| --- | --- | --- |
| 3 | 2, 8 | The log |
| 38 | 1, 4 | Segments |
| 2 | 8, 32 | A transactor with a heap of 21 GiB, and an indexer with 7 |
| 20 | 8, 32 | A relay with a heap of 13 GiB, and 25 drivers, each a process with a peer in it that reads and writes |

They are virtual AMD EPYC machines on shared hosts, with TLS between all nodes. A round trip takes about 1.2 ms, through tunnels that use the machines' cores, so messages and bytes
are scarcer than on a real network. `fsync` is cheaper than on many disks. Their speed differed by up to four times, and changed within minutes. Seven slow machines of peers
were exchanged before the first run below, and three more before the second. Varve's settings are the defaults. The JVMs had those heaps, `conf/beside-relay.options`, and the script's flags for a crowded machine.
The half hour, and eight machines of the second run, had that file without its [limits on mixed collections](full-size.md#the-peers-collector).

```sh
hosts.sh ADDRESS import --facts 5000000000
hosts.sh ADDRESS plan steady 25 --facts 5000000000 --retell 16 --warmup 300 --ramp 150 --stage 1800:3000:80000 --start-at …
hosts.sh ADDRESS drive steady
```

All runs are at `8821361`, on a store of 5.1 to 5.4 billion facts, not counting each transaction's own four. Every answer's version and basis was checked, and every value of one in 16.
A failed call counts as 60,000 ms. The columns that leave machines out were chosen after the runs, and only show where the tail comes from.

| ms | 30 minutes: p50 | p99 | p99, 19 machines | Second run, 8 minutes: p50 | p99 | Aim for p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Whole claim | 1.1 | **13,400** | 63 | 1.0 | **1,790** | 5 |
| Read on this peer before | 0.38 | **16,000** | 17 | 0.35 | **2,040** | 1 |
| New to this peer | 2.3 | **15,200** | 52 | 2.2 | **2,510** | 10 |
| Own write on another peer, with one more round trip | 4.8 | **800** | 840 | 4.7 | **480** | 20 |
| Datalog | 5.0 | **15,900** | 198 | 4.9 | **2,520** | 50 |
| History | 3.8 | **16,100** | 98 | 3.7 | **2,560** | 50 |
| Commit | 6.2 | **305** | 93 | 6.1 | **248** | 15 |
| Commit to visible on every peer | 283 | **4,130** | 518 | 264 | **5,830** | 50 |

Of 122 million whole-claim reads in the half hour, 111,674 failed, nearly all because a driver on that one machine was 4,096 reads behind. Their p99.9 was 29 s, against an aim of 25 ms.
Own writes and lists go to other machines, so the nineteen wait for the slow one too. In the second run two machines fell behind, and the other eighteen had a whole-claim p99 of 28 ms.
Fifteen machines of the half hour had 9 to 19 ms each, for reads of the newest basis.

![The p99 of reads and commits, and unindexed facts, over 30 minutes](../docs/images/thirty-minutes.svg)

**The bottleneck is the processor on the peers' machines.** At ordinary speed a read costs 1.3 ms there, of the 2 that there are: 0.75 in the peer and its driver, 0.45 in the relay and the rest in the tunnel.
A machine that slows by half falls behind, and has 5% of the reads. Its peers may then read past their relay, which costs more; how much of a collapse is due to that was not separated. Even the
fastest machine misses 5 ms, since about a quarter of claims come from storage. The [journal](full-size.md) has the profile and the remedies tried.

The rest of the target table follows. Events are from the second run and a third, once each. Some machines had fallen behind then too, so their waits are given for the fourteen that had not.

| Aim | Measured | |
| --- | --- | --- |
| No wrong answer, and no lost or reordered transaction | None in any run. The closing audit found the 17.5 million transactions since the import in the log, once each and in order. It checked against them what 20 machines recorded, and read 1.8 million claims back. The records of seven exchanged machines were lost unaudited | Met |
| Unindexed facts under 1 million, with no trend | At most 586,000. The mean of each 5 minutes was 320,000 to 327,000. Two samples showed 42 and 39 runs | Met |
| 5 billion facts imported within 60 minutes | 54.8 minutes, saved and indexed, at `41bd843`. That is 5.9 billion with the transactions' own, at 1.8 million a second, with three indexers of 8 cores | Met |
| 30 bytes a fact | 29.5, or 24.9 counting the transactions' own, from 458 GB in three copies, replaced runs included | Met |
| A peer within 768 MiB | At most 630 MiB | Met |
| New roots: storage reads within 1.2 times a frozen root's | Not run at this size. [A replay](figures-0.4.0.md#the-fetch-storm) has it | Not measured |
| New roots: no 10 s with a p99 over 2 times the run's | The worst had refusals. Slow machines hid whatever roots did | **Missed** |
| The writer paused: writes resume in 2 s, and no read fails | Commit p99 1.4 s and the slowest 2.8 s. None of those machines' calls failed, but their reads' p99 was 1.4 s | **Missed** |
| The writer killed | The slowest commit took 1.0 s, and no claim failed. Six queries failed, as some did in other windows | Met for writes |
| A segment node lost for good; a log member killed | The slowest commit took 0.19 s; 0.41 s. Whole-claim p99 went from 88 to 135 ms; from 385 to 889, while other machines were collapsing | Met for writes, and unclear for reads |
| A relay killed for 20 s: read p99 within 2 times | Its machine fell 28 s behind, refused 16,000 reads, and took 110 s to recover | **Missed** |
| All peers restarted cold: first answers in 15 s, the target in 60 s, commits undisturbed | With warm relays, first answers took 14.6 s at the median and 36 at worst. The median read was back to 13 ms after 110 s, and some machines were still behind at 150 s. Commits waited up to half a minute, in the starting peers | **Missed** |
| Three times the load for 60 s, with no refusal | Writes kept up, at 8,900 tx/s with a p99 of 2.8 s and 11 failures. Reads stayed at 79,500 a second, and 8.6 million were refused | **Missed** |
| 30,000 tx/s through the one writer | 29,700 tx/s for 30 s beside 8,000 reads/s, with no write refused. Commit p50 46 ms and p99 1.9 s. At 10,000 tx/s, 7 and 48 ms | Just short |
| 3 million facts/s imported on one machine | [1.8 million](figures-0.4.0.md#import) | **Missed** |

| Also run | Measured |
| --- | --- |
| Routing by claim, for 2 minutes | A whole claim takes 0.36 ms at the median, commits 30 ms at p99, and peers a quarter less processor. But 2.3% of reads were refused, most likely by the one peer that has the hottest claim's 7% of them |
| The most reads | About 100,000 a second, while working off the burst |
| An audit sweep from a further machine, on 16 threads | 4,400 claims a second as of a past date, with a p99 of 16 ms. On the fourteen, whole-claim p99 went from 23 to 27–113 ms, as another machine began to fall behind |
| 2 ms more a round trip, and keepers' disks at 3,000 reads and 125 MiB a second | A commit's median went from 6 to 13.5 ms. A whole claim's stayed at 1.0 |
| 1,000 peers | Not run. They do not fit these machines' memory |

## On one machine

`bin/bench run --facts 2000000 --warmup 35 --seconds 25` has 8 peers, 3,000 tx/s and 1,280 reads/s, here on an otherwise idle 32-core AMD EPYC
virtual machine. Each pair of commits ran alternately. Each cell has the p99 of three runs, in ms. No timed call failed, no answer was wrong and every audit passed.

| | `9430987` | 0.1.0, `d7c420f` | `8821361` | [Baseline](baseline.md), `8cf5bf9` | Aim |
| --- | --- | --- | --- | --- | --- |
| Whole claim | **5.70, 5.34, 5.54** | 7.42, 5.60, 5.25 | 5.06, 4.70, 4.67 | 6.40, 6.37, 6.82 | 5 |
| Read on this peer before | **3.39, 3.73, 3.58** | 6.18, 4.93, 4.29 | 3.41, 2.69, 2.69 | 4.51, 4.99, 5.06 | 1 |
| New to this peer | 6.18, 5.70, 5.60 | 8.45, 5.79, 5.41 | 5.06, 4.93, 4.70 | 7.55, 7.14, 7.87 | 10 |
| Own write on another peer | 8.06, 7.74, 8.00 | 8.26, 6.94, 6.88 | 6.91, 6.98, 6.50 | 8.58, 8.70, 8.16 | 20 |
| Datalog | 15.1, 14.0, 14.0 | 18.9, 16.4, 13.3 | 14.1, 12.2, 12.9 | Not built | 50 |
| History | 11.9, 11.8, 12.9 | 17.4, 14.0, 11.0 | 11.3, 10.9, 10.6 | 13.4, 12.9, 14.5 | 50 |
| Commit | 11.6, 11.7, 12.1 | 23.9, 15.0, 12.1 | 19.6, 11.0, 11.1 | 14.8, 13.5, 15.7 | 15 |

The first column has the current settings, and its bold rows **miss** their aims. `8821361` gave every peer the collector flags of `conf/beside-relay.options`.
At the median, both are below the baseline, which has no audit or operations features, in every row. The older two have another load driver, with
costlier checks and without platform threads, so part of any gain may be the driver's. Loopback is quicker than a network, and 1,000 open claims are few.

## The same reads through a relay

`bin/bench questions --routes UNLISTED,RELAY --queries 100 --rounds 8`, the last round of one run. The peers are
new, as above. The relay is in the same process, has every block in memory, and sees no new roots. Messages are encoded, but no socket is used. Time and
allocation are for peer and relay together. Each cell is for now, then the past.

| Query | Who makes the list | Relay calls | Processor time, ms | Allocated, KB |
| --- | --- | --- | --- | --- |
| A worklist's page | The relay, as by default | 2.0, 2.0 | 0.4, 0.8 | 281, 852 |
| | The peer | 4.0, 5.1 | 2.1, 2.9 | 2,911, 3,825 |
| Search by party | The relay | 2.0, 2.0 | 0.6, 0.3 | 579, 161 |
| | The peer | 3.1, 3.1 | 0.9, 0.7 | 851, 605 |
| Totals for a claim | It has none | 2.0, 2.0 | 0.4, 0.4 | 456, 432 |

One call finds the adjuster or party, and a peer that knows it makes only the other. A relay with cold blocks still has to fetch them.

## As closed claims grow tenfold

`bin/bench datalog --warm 30 growth` asks for the number and reserve of all of an adjuster's open claims, of which there are 50,000 among 400
adjusters. A claim has four facts. The runs are in memory, there is no relay, the block cache is off, and a fetch waits 1.2 ms plus its bytes at 145 MB/s.

*Warm* is the thread's processor time for 30 adjusters, in 150 turns that alternate between the stores. *Equal rows* is the same for adjusters picked to have as
many rows in both. *Cold* is the median wait for an adjuster that the peer has never read, and *fresh* that for a new peer's first query.
A pair is for 95,000 closed claims, then 950,000, as medians of three runs. A ratio is the range of the three runs' medians. Two identical stores give 0.99 to 1.01.

| Open claims are | Basis | Rows | Warm, µs | Warm ratio | At equal rows | Cold, ms | Fresh, ms | Fresh, KiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The newest | Now | 124, 126 | 139, 140 | 1.00 to 1.01 | 0.98 to 1.01 | 9.6, 10.3 | 10.7, 11.6 | 77, 83 |
| | Past | 124, 125 | 110, 117 | 1.05 to 1.08 | 1.03 to 1.04 | 8.8, 9.4 | 13.0, 15.2 | 108, 134 |
| Mostly new, with old stragglers | Now | 116, 125 | 91, 97 | 1.06 to 1.07 | 1.01 to 1.03 | 8.4, 9.2 | 9.0, 10.3 | 227, 420 |
| | Past | 100, 119 | 77, 94 | 1.20 to 1.27 | 1.02 to 1.04 | 8.0, 9.1 | 12.1, 17.2 | 251, 663 |
| Of any age | Now | 125, 126 | 101, 107 | 1.05 to 1.06 | 1.02 to 1.10 | 8.5, 9.1 | 8.9, 9.6 | 160, 191 |
| | Past | 80, 74 | 62, 59 | 0.95 | 1.01 to 1.04 | 7.5, 7.9 | 9.7, 12.0 | 145, 201 |

The target of no slowing is **narrowly missed** for a warm query, and **missed** otherwise.

- **Warm**, at equal rows, it is at most 1.04 times slower in 17 of 18 measurements, and 1.10 in the other. It reads no status and looks at about twice
  as many claims as it returns at most, but they lie further apart in memory.
- **With all 400 adjusters in turn** (`--warm 400 --turns 50`, one run of the last two layouts) it is 1.3 to 1.7 times slower. A peer has 3 MiB for indexes of
  lists by date, and passes over the whole of a list that has none.
- **Cold** it is up to 1.14 times slower, and **fresh** 1.42. The peer fetches the whole list, and a fresh one larger bitmaps too.

A warm peer keeps when each claim opened and closed, in 8 bytes a family. A peer with no relay has room
for that up to about 1.1 million families. Beyond, it reads the statuses of claims that changed near a past date.

Of all 120 orders of the five clauses, the worst takes 1.04 to 1.05 times the best, which is 104 to 115 µs
(`bin/bench datalog --warm 30 --layouts STRAGGLERS orders`, three runs of 61 shuffled rounds).

## Losing a node at peak

`bin/bench run --losses --facts 10000000 --peers 4 --reads 640 --warmup 35` takes one node away in each 10-second window, at
3,000 tx/s. A pause lasts 4 s. These are from one run each way at `b399d4c`, on a shared 32-core machine at a load average over 80.
No answer was wrong. Each cell is the window's p99 and its slowest call, in ms.

| | Whole claim | Commit | Whole claim, [defences off](experiments/losses/) | Commit, defences off |
| --- | --- | --- | --- | --- |
| Nothing lost | 10, 20 | 15, 40 | 13, 29 | 19, 33 |
| A storage node paused | 15, 27 | 22, 73 | 3,539, 4,456 | 4,325, 4,948 |
| The relay paused | **412**, 485 | 334, 449 | 2,802, 3,162 | 3,097, 4,145 |
| The writer paused | 20, 48 | 942, 1,081 | 33, 60 | 1,656 of 30,000 failed |
| A storage node killed | 16, 39 | 31, 108 | | |
| The writer killed | 13, 38 | 365, 469 | | |
| The relay killed | **70**, 239 | 110, 207 | | |

With the defences on no call failed, and every commit was within 2 s. The aim of a read p99 within 2 times is met for a storage node and
**missed** for the relay. A read that needs a newer basis waits 400 ms for a silent relay before its peer turns elsewhere.
[The journal](failover.md) has failovers on few cores.

## Failover

`bin/faults load` on eight virtual machines at least 2 ms apart, with 4 cores for each transactor, at 3,000 tx/s with reads and
from 2 million transactions on. The writer is lost every 12 to 14 s, so a killed writer's successor is a JVM about 8 s old. The time runs from
any moment until a new write sent after it is acknowledged, on the slowest of three peers. Each row is one run of 20 trials.

| The writer is | Commit | Median | Worst | Over 2 s |
| --- | --- | --- | --- | --- |
| Killed | `0b2dfe4` | 1.3 s | 1.9 s | 0 |
| Killed, straight after 20 minutes of other faults, on ten machines with relays and four peers | `bb0d053` | 1.7 s | **3.5 s** | **9** |
| Paused | `68c8cdc` | 0.9 s | 1.3 s | 0 |
| Cut off | `68c8cdc` | 0.9 s | 1.1 s | 0 |

No read failed, and ten minutes of the same load without faults caused no failover. **The later kills miss the aim of 2 s.** Ten times in that run the restarted
transactor replaced its live successor, and seven of the nine long stops were at those. The cause is not established. So young a successor also
refuses part of the load as `overloaded` for up to about 10 s. [The journal](fault-runs.md) has the runs.
