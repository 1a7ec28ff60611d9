# 500 peers on 220 cores

## The question

**Do 500 peers hold the steady full load on at most 220 cores, with 400 million facts? Where does the time go, and what is the highest rate that holds?**

0.6.0 held it on this store with 382 cores. On 218 cores and 5 billion facts, [the short path did not](where-the-time-goes.md): the relays and their links gave out.
Since then relays keep stamps and rosters, replies are smaller, overload and loading have new rules, and the yardstick sends what Varve sends.

One machine cannot answer this. 500 peers need about 250 GiB, and 32 cores run only 75 of them, with no real round trip and no link to fill.
Nor can a smaller cluster, since the p99 of all is set by the slowest of many machines.

The question first took in cold starts, a killed relay and the loss of a zone. They were left out, because one machine does not yet hold cold peers, and so can still teach us about them.

The import needs only 62 cores. The machines of relays and peers are added as it ends.

## The answer

**The full load held in one run of two, and the p99 is missed by far.** For five minutes, 512 peers made 81,900 reads and 3,000 transactions a second. None failed, and no answer was wrong.
A whole claim's p99 was 34 ms, and 30 on the median machine. The yardstick's median machine had 20, so the aim there was 25.

In the second run, a host took 3.6 of one machine's 8 cores for a minute. Over 80 s that machine refused 41% of its claims, which was 2.5% of all, and the other 15 refused none.
So no higher rate held either. Yet **14 machines of 16 answered twice the full load with no refusal,** while the relays' machines were at most 75% busy.
On this store the limit is no longer the relays. It is a machine of peers that has been slowed.

This does not answer for 5 billion facts, where a read is twice as large and closed claims come from storage. Nor does it say what each change gained, since the store and the division of cores changed too.

## Method

There were 37 virtual machines in three zones, at a cost of 119 core-hours. Their traffic went through tunnels that use their own cores. None was exchanged or left out.
The store's nodes ran 39c01e5d. Relays and peers ran d1ab167d, which differs only in how a peer sheds reads. All settings were the defaults, and each figure is from one run.

| Role | Machines and cores |
| --- | --- |
| Log; keepers | 3 of 2; 6 of 2 |
| Transactors | 2 of 6 |
| Indexer. Two more ran during the import, on machines that then had peers | 1 of 8 |
| Relays | 9 of 6, with 24 GiB |
| Peers, 32 on each, which all wrote too | 16 of 8 |

The last run had found keepers and transactors idle, so 28 of their cores went to relays and peers. There were more and smaller relays, to have more links.

```sh
hosts.sh ADDRESS watch
hosts.sh ADDRESS import --facts 400000000 --open-claims 500000
ALL='--peers 32 --uniform-closed --start-at …'
hosts.sh ADDRESS density s1 $ALL --warmup 240 --seconds 300
hosts.sh ADDRESS floor density f1 $ALL --warmup 120 --seconds 100
hosts.sh ADDRESS density r1 $ALL --warmup 200 --seconds 80 --then 40:3000:102400 --then 40:3000:122880 \
  --then 40:3000:143360 --then 40:3000:163840 --then 40:3000:81920
hosts.sh ADDRESS audit
```

The profiles are of the first run's warm-up, at the full rate. Relays logged their collections in both runs, and three were profiled through most of the second.

## The table

Waits are of whole claims, in ms, in the first run.

| | The limit | Varve | The yardstick |
| --- | --- | --- | --- |
| Failed reads | None | None of 24.6 million | 117 of 8.2 million |
| **Typical; slowest 1%** | **2.3; 5 to 6** | **4.4; 34** | 2.9; 72 |
| The same, on the median machine | | 4.4; 30 | 2.8; 20 |
| Open claims, p99 on the median machine | 4.7 | 26 | 13 |
| Closed | 4.7 | 30 | 13 |
| Own write | 6.7 | 48 | 74 |
| Slowest 0.1% | | 103 | 352 |
| Datalog; history, p99 | | 32; 31 | 60; 59 |
| Commit, typical; p99 | 5; 7 | 9.7; 42 | 10.4; 115 |
| Commit to visible on every peer, typical; p99 | | 61; 1,000 | |
| Cores that the host took from the median machine of peers; the worst | | 0.4; 0.6 | 0.4; 3.2 |
| µs of a peers' machine for a read | 1,560 at most | 810 | 600 |
| Of that, in the call; compiling | | 275; 132 | 168; 105 |
| µs of a relay's machine for a read | 660 at most | 360 | 225 |
| Of that, in the relay's process | | 217 | 72 |
| KB a read | 18 at most | 4.5 | 4.9 |

**How the limit was counted.** With no load, 13 machines of peers each fetched 3 KB from a relay's machine 2,000 times. The median pair took 2.0 ms, and 4.4 at p99. The pairs' p99 ran from 2.7 to 14.
A claim needs one such trip and 0.3 ms of computing. An own write, which is 12% of claims, needs two, and a commit two and a sync of 0.9 ms. For their p99, one trip is slow and the other typical.
One stream carried 98 to 317 MB/s, and 169 at the median. The budgets share 128 cores, 54 cores and nine such links among the reads.

**Varve's 34 against the yardstick's 72 is no win.** One of the yardstick's machines lost 3.2 cores, had all the failed claims, and slowed the own writes of the rest.
Open claims on the median machine are the fairest pair, and there Varve takes twice as long. The yardstick also had half the warm-up.

### Phases

| Seconds | The limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| The import, by transactions saved | 295 | 212 | 348 | 384, and indexed 8 s later |
| Nine relays load 4.4 GB each, with no load | 26 | 64 | 65 | 65 |
| A peer's first answer, in the first run | | 24 | 30 | 56 |
| In the second | | 19 | 23 | 26 |
| The yardstick | | 17 | 19 | 21 |

The import's limit is the writer's processor time over its six cores, which were 77% busy. A relay's is its bytes over one link. A peer's start is mostly that of 32 drivers' JVMs, as the yardstick shows.

### What the machines did

These are shares of each role's cores, in %. Sending is time in the kernel, the tunnel and interrupts. Only storage idled for its disk over 1% of the time, with 2.5.

| | Computing | Of it compiling | Of it collecting | Sending | Taken by the host | Idle | Busy: half, 90%, the last machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Peers | 31 | 9 | 1 | 21 | 5 | 43 | 52; 54; 54 |
| Relays | 25 | 0 | 1 | 30 | 6 | 37 | 55; 60; 60 |
| The log and keepers | 6 | 0 | 0 | 18 | 4 | 70 | 18; 37; 37 |
| Transactors | 10 | 0 | 2 | 15 | 4 | 71 | 7; 42; 42 |
| The indexer | 10 | 0 | 0 | 3 | 1 | 87 | 13 |
| Peers, at twice the reads | 46 | 9 | 1 | 30 | 6 | 18 | 78; 85; 88 |
| Relays, at twice the reads | 36 | 0 | 2 | 33 | 4 | 25 | 71; 75; 75 |

- **A relay** sent 43 MB/s, and allocated about 450, or 50 KB for a read. In two relays' profiles the claims' loops had 28%, Datalog 26%, histories 7%, following the feed 6% and the collector 4%.
- Relays asked storage 4,200 times a second at first, and about 600 once they had copied its segments to their disks.
- **A peer's** profile had 27% in the optimizing compiler, three minutes after its start, and 42% on the slowest machine. The call to the relay had 17% and the walk 10%.
- No peer had more than 585 MiB resident, and at most 393,000 facts were unindexed.

### Why the slowest were slowest

| % of the slowest 1% of claims; of all | Varve | The yardstick |
| --- | --- | --- |
| Open | 64; 84 | 64; 84 |
| Closed | 4; 4 | 3; 4 |
| Own write | 32; 12 | 32; 12 |
| Mostly waiting for a reply | 75; 89 | 71; 77 |
| Mostly waiting for a core | 12; 4 | 14; 3 |
| Mostly late to start | 8; 2 | 13; 15 |
| Mostly stopped by the collector | 5; 0 | 2; 0 |
| Mostly computing | 0; 5 | 0; 5 |

The 16 machines' p99 were 25, 26, 27, 28, 29, 29, 29, 30, 30, 32, 32, 33, 34, 42, 47 and 54 ms. The yardstick's were 14, 15, 15, 17, 18, 18, 19, 19, 20, 22, 22, 25, 41, 53, 58 and 434.
So Varve's tail was spread over all machines, and was mostly a wait for a relay. By 10 s, the p99 ran from 17 to 66 ms. These are the causes that were seen:

- **Threads queue for cores on half-idle machines.** A relay's serving threads waited 0.56 s for each second that they ran, and a peer's reading threads 1.7 s.
- **Hosts stop relays.** Around second 240, a sleeping process on two relays' machines woke 30 to 76 ms late, 38 times. The p99 was then 56 to 62.
- **Seconds 30 to 60** had a p99 of 37 to 47, and a sampled machine's peers took twice the cores. That is when the driver is [compiled anew](second-34.md).
- **A relay's heap grows under load, and that stops it.** In the second run, 61 peers found one relay silent at once, while its machine answered an echo.
  ZGC was adding 50 MB to the heap, and for 190 ms nearly every sampled thread was in `fallocate`. Relays also gave back up to 300 MB while idle. A heap of fixed size should end this, and was not tried.
- **At times each relay fell silent every 5.2 s,** for at least 25 ms, each at a phase of its own. It showed in the first run, mostly between the saves of its cache, and not in the second. **It was not traced.**
  Wrong guesses were the save itself, collections, new roots, which came every 3.2 s, and a stop of the whole machine. A relay has no timer of 5 s, but the kernel's write-back and the file system's journal do. The tunnel was not ruled out.

## Higher rates, and slowed machines

The second run had new peers and the same relays. Its steps took 40 s, but for the first, which took 80.

| Reads offered a second | Answered | Claims refused | Machines that refused, and the cores that their hosts took | The median machine: typical; p99 |
| --- | --- | --- | --- | --- |
| 81,920 | 80,000 | 2.5% | One: 2.9 | 4.8; 46 |
| 102,400 | 99,800 | 2.5% | Two: 2.7, 2.5 | 6.0; 95 |
| 122,880 | 113,700 | 7.8% | The same two: 3.0, 4.5 | 6.9; 82 |
| 143,360 | 131,600 | 8.6% | 2.6, 4.5 | 9.0; 100 |
| 163,840 | 153,800 | 6.4% | 3.2, 2.2 | 9.5; 84 |
| 81,920 again | 81,900 | 0.3%, nearly all in the first 10 s | 2.2, 0.4 | 3.7; 26 |

No machine that lost under two cores refused a claim, but for 17 as the load fell. One commit failed in the timed steps.
In the first step, the slowed machine had no idle core, and 130 threads waiting for one. **Its compilers ran as long as its reading threads,** 2.1 cores each, against 1.2 and 2.1 on a healthy machine.
The first run's warm-up had the same shape: a machine that lost 2.6 cores refused about 15,000 reads, and recovered before the timed seconds.
So the target that a machine at half speed refuses no read is missed, at four peers to a core, in their first minutes.

The audit found all 3,059,998 transactions of both runs in the log, once each and in order, and every driver's evidence agreed with it. The imported store was not put through `verify`.

## What stands in the way

1. **Peers that compile for minutes,** on a machine that has lost a third of its cores. Part of that is the driver's own code.
2. **Waits for a core in the relay,** whose machine spends more on sending than on computing. Fewer wake-ups for a read would help more than less work.
3. **The relay's two stops.** Try a heap of fixed size first. Then profile by the wall clock between saves.
4. **The size.** Five billion facts have not been run since the relays' lists changed.
