# 5 billion facts and 500 peers

## The question

**Do 500 peers hold 80,000 reads and 3,000 transactions a second for 30 minutes, on 5 billion facts and at most 220 cores, where closed claims come from storage? If the p99 is missed, what did the slowest hundredth wait for?**

On this store [the load did not hold](where-the-time-goes.md): the relays and their links gave out. After the relays' lists were changed, [it held on 400 million facts](five-hundred-peers.md), for five minutes.
A read of the full store is twice as large, and a relay can hold only a tenth of its closed claims. So the smaller run does not answer for it.

One machine cannot answer this. Three copies of the store take about 470 GB, and 500 peers about 250 GiB of memory. Nor can a smaller cluster, since the p99 of all is set by the slowest of many machines.

One machine holds the steady load. It does not yet hold all the targets for cold relays, cold peers, a slow relay and overload. So the question is about the steady load alone.

The import is timed too. Its aims are 60 minutes, and a last fifth at 0.8 of the rate of the first. The writer now counts what each slice waits for, which should name its limit.
It needs only the store's machines, 90 cores. Those of relays and peers are added as it ends.

## The answer

**Not quite, and the p99 is missed by far.** For 30 minutes, 507 peers on 218 cores kept up 3,000 transactions a second, and answered 80,937 of 81,120 reads a second. No answer was wrong, and the audit was clean.
But **0.24% of claims were refused,** on four machines of 13, and a whole claim's p99 was 758 ms. The last ten minutes had no failure, and a p99 of 59.

**The limit has moved from the relays to the peers' machines.** The slowest hundredth mostly waited to begin, on machines that were compiling or had been slowed by their hosts. The peers' collector adds stops of its own.
**Closed claims do not set the p99.** They are 4% of claims and 5% of the slowest.

That was the second attempt. In the first, writes collapsed and did not recover.

## Method

There were 62 virtual machines with 218 cores, in three zones, at a cost of 350 core-hours. Their traffic went through tunnels that use their own cores. None was exchanged or left out, and each figure is from one run.
The import ran bdb4532d. Every node was then restarted on b36efc656, whose reads and commits are the release's but for [C363](bugs/C363-storage-let-go-under-a-read.md).

| Role | Machines and cores |
| --- | --- |
| Log; keepers | 3 of 2; 36 of 1 |
| Transactors. One shared its machine with the only indexer | 2 of 8 |
| Relays | 8 of 7, with 28 GiB and 24 GB of disk |
| Peers, 39 on each, which all wrote too | 13 of 8 |

For the import, each transactor, three indexers and the importer had a machine of 8 cores. Four of those then had peers. Relays have 7 cores because the default cache on 24 GiB is smaller than the 7.6 GiB that they load.
Settings were the defaults, but for the indexer's: it had the manual's heap of 7 GiB, and in the second attempt a niceness of 10.

```sh
hosts.sh ADDRESS watch
hosts.sh ADDRESS import --facts 5000000000 --open-claims 500000
ALL='--facts 5000000000 --peers 39 --uniform-closed --start-at …'
hosts.sh ADDRESS density s1 $ALL --warmup 240 --seconds 1800 …    # stopped after three minutes
varve handover --dir D transactor-3
hosts.sh ADDRESS density s2 $ALL --warmup 0 --seconds 30 --writes 1000 --reads-each 40 --then 40:2000:40560 \
  --then 50:3000:60840 --then 1880:3000:81120 --fault relay-2:kill:1950:20
hosts.sh ADDRESS audit
hosts.sh ADDRESS floor density f1 $ALL --warmup 110 --seconds 70
```

The half hour is seconds 120 to 1,920 of `s2`, so it begins while the peers still compile. The merges of the import's runs went on throughout, and the indexer was still filling its ledger.
In its twelfth minute, each machine of peers summarized its tallies, and two of its peers began to log their collections.

## The first attempt: writes collapsed

The transactors had just restarted. The peers were started only 35 s ahead, so they came up late, and sent the writes that were due at once. The writer's host was taking 3.3 to 5.5 of its 8 cores.

| Seconds | Commits a second | Refusals a second | What happened |
| --- | --- | --- | --- |
| 10 to 40 | 2,600 to 3,500 | Up to 1,100 | Requests waited for up to 6 s. The standby took over from a writer that was behind its load |
| 40 to 80 | Mostly under 30 | 6,000 to 10,000 | The writing went to and fro. One that has lost the lease is cold for 3 to 20 s, and took over cold |
| 80 to 120 | 400 to 3,400 | 11,000 to 20,000 | Two more takeovers |
| 120 to 170 | 2,800 to 3,400 | 10,000 to 21,000 | The queue stayed full, with waits of 20 s, so the backlog hardly shrank |

There were ten takeovers, and **it had not recovered when the load was stopped.** It is [C364](bugs/C364-a-backlog-of-writes-that-never-drains.md).
The second attempt avoided this and did not mend it: its peers had a minute to start, its writes rose over 70 s, and the writing was first handed to the other transactor. The slowed machine stayed in as the standby.
In its first two minutes 0.3% of claims failed, and 151 commits were sent again.

## The half hour

Waits are in ms. A refusal counts as over any limit. The last ten minutes were picked afterwards, as the best.

| | The aim | All 30 minutes | The last ten |
| --- | --- | --- | --- |
| Failed reads | None | **328,584 of 146 million.** 187 timed out, and the rest were refused | None |
| **Whole claim: typical; p99; p99.9** | 5 at p99 | **6.6; 758; refused** | **4.8; 59; 283** |
| The median machine: typical; p99 | 8 at p99 | 6.2; 178 | |
| Open | | 5.6; 799 | 4.1; 48 |
| Closed | | 11.9; 848 | 9.2; 62 |
| Own write | | 15.5; 520 | 12.0; 98 |
| Datalog; history, p99 | 20 | 680; 696 | 65; 61 |
| Commit: typical; p99 | 15 at p99 | 21; 403 | 22; 175 |
| Commits that failed and were sent again | | 33 of 5.4 million | None |
| Stops of commits of 0.1 s or more | None | None, and no takeover | |
| Most unindexed facts | A million | 540,000 | |
| Most resident in a peer, MiB | 768 | 612 | |
| µs of a peers' machine for a read | 1,280 at most | 790 | 730 |
| Of that, in the call; compiling | | 330; 59 | 316; 12 |
| µs of a relay's machine for a read | 690 at most | 370 | |
| KB a read | | 6.0 | 6.0 |

With no load, nine machines of peers each fetched 6 KB from a relay's machine about 2,000 times. The median pair took 1.8 ms, and 5.5 at p99. The pairs' p99 ran from 3.3 to 18. So again no design has a p99 of 5 ms on these machines.

| By five minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Failed claims | 254,623 | None | 24,126 | 18,204 | None | None |
| A claim's p99, in the median 10 s | Refused | 122 | 128 | 319 | 57 | 52 |
| A commit's | 891 | 128 | 146 | 269 | 103 | 97 |

The best 10 s had a p99 of 33. Commits are timed in the peers, so their tail follows that of the reads.

| Machine of peers | Claims refused | Typical | p99 | p99.9 | Cores used, of 8 | Taken by the host |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | None | 5.7 | 63 | 249 | 4.8 | 0.5 |
| 2 | None | 5.2 | 68 | 274 | 4.8 | 0.4 |
| 3 | None | 4.8 | 69 | 369 | 4.7 | 0.3 |
| 4 | None | 4.7 | 74 | 285 | 4.2 | 0.5 |
| 5 | None | 6.6 | 100 | 395 | 4.5 | 0.9 |
| 6 | None | 5.6 | 110 | 500 | 4.8 | 0.4 |
| 7 | None | 12.0 | 178 | 578 | 4.3 | 2.1 |
| 8 | None | 6.2 | 204 | 1,130 | 4.8 | 0.8 |
| 9 | None | 5.6 | 477 | 1,720 | 5.1 | 0.3 |
| 10 | 0.4% | 11.1 | 2,230 | Refused | 6.2 | 0.5 |
| 11 | 0.4% | 7.3 | 2,520 | Refused | 4.4 | 1.3 |
| 12 | 1.0% | 8.1 | 14,900 | Refused | 5.6 | 0.6 |
| 13 | 1.2% | 8.5 | Refused | Refused | 5.7 | 0.5 |

### What the machines did

These are shares of each role's cores, in %. Sending is time in the kernel, the tunnel and interrupts.

| | Computing | Sending | Taken by the host | Idle | Busy: half, 90%, the last machine |
| --- | --- | --- | --- | --- | --- |
| Peers | 40 | 22 | 9 | 29 | 60; 72; 77 |
| Relays | 31 | 22 | 13 | 33 | 44; 65; 65 |
| Keepers | 8 | 18 | 9 | 66 | 25; 32; 37 |
| The log | 8 | 22 | 6 | 64 | 29; 34; 34 |
| The writer and the indexer | 40 | 31 | 7 | 21 | 71 |
| The standby | 6 | 5 | 22 | 67 | 11 |

A relay sent up to 87 MB/s, and had 14.7 GiB resident. One that its host slowed lost most of its peers to the others. Together they asked storage 7,000 to 8,000 times a second, in three samples.
A sampled relay fetched 5% of its claims, nearly all in one round trip. [The run before](where-the-time-goes.md) had 8.3 KB and 490 µs for a read, and 13,700 requests. The relays' cores and number changed too, so no single change's gain is shown.

### Why the slowest were slowest

| % of the slowest 1% of claims; of all | All 30 minutes | The last ten |
| --- | --- | --- |
| Open | 87; 84 | 58; 84 |
| Closed | 5; 4 | 5; 4 |
| Own write | 8; 12 | 37; 12 |
| Mostly late to start | 84; 4 | 29; 1 |
| Mostly waiting for a reply | 11; 80 | 40; 85 |
| Mostly waiting for a core | 0; 12 | 22; 8 |
| Mostly stopped by the collector | 5; 0 | 8; 0 |

A read starts late when all 32 threads of its peer are taken, as behind a full machine, a stop or a slow relay. The count does not tell those apart. These were seen:

- **Peers compile for about ten minutes,** on 1 to 2 of their machine's 8 cores. Machines 10, 12 and 13 were full meanwhile, and had all the refusals of the first five minutes. A longer warm-up would have hidden them. Part of that code is the driver's.
- **A host took about three cores** of machine 11 for six minutes, and the later refusals came then. [As before](five-hundred-peers.md#higher-rates-and-slowed-machines), such a machine refuses reads, even with its code compiled.
- **Each peer makes a full collection about every 200 s.** In 26 peers' logs of 18 minutes there were 136, of 155 ms at the median and 4.1 s at most. Peers stood still for 0.7% of the time, and 72% of that was in stops of over 100 ms.
  Only 118 MB of the heap's 416 were live. But G1 lets eden grow to about 230 beside 160 of old data, so a mixed collection finds no room to copy to, and a few failures end in a full one.
  A cap on the young generation is the obvious remedy, and **is not tried.** [Earlier flags](full-size.md#the-peers-collector) against this went when the read path changed. A trial of four minutes on one peer ended before its old generation had filled, which is why short runs miss it.
- **Relays' own stops were short.** None had a safepoint of over 76 ms in the first 15 minutes. The silence every 5.2 s did not show: of 278 gaps between moments at which peers on three machines left a relay as silent, seven were near that.

## A killed relay, and the audit

After the half hour, one relay was killed, and started again 20 s later. **No read failed.** A claim's p99 was 55 ms in the 30 s before, 71 in those 20 s and 87 in the next 30, by when it had not yet finished loading. No zone was lost.

The audit found all 6,467,845 transactions of both attempts in the log, once each and in order, and every driver's evidence agreed with it. The imported store was not put through `verify`.

## The yardstick gave no floor

It ran once, for 70 s after the audit, and **did not carry the load.** Of its writes, 73% failed, and 880 a second were saved. Its claims took 4.3 ms at the median, and 4.6 s at p99, alike on every machine.
The cause was not traced. It also brought 8.2 KB for a read, where Varve now needs 6.0. So the aim of 1.25 times its p99 cannot be judged, and the idle round trip is the only limit that was measured.

## Starting

With no load, the relays loaded 7.6 GiB each in 49 to 66 s. Seven then had all 227 million stamps about 80 s later, at 3 million a second on four cores. The eighth had not finished when peers came, and took a minute more.
The writer was warm 3.6 s after its start, from its own file, and a new standby copied that in 58 s. A peer's first answer took 26 s at the median, and 36 at most.

## The import

It saved 227,292,768 transactions in **90.7 minutes, against an aim of 60. The last fifth ran at 0.59 of the first,** against 0.8. [The run before](where-the-time-goes.md#the-import) took as long, so [the cheaper hints](import-rate.md) show no gain in all.

| The writer, by fifths of the transactions | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Thousand tx/s | 61.9 | 48.1 | 33.7 | 39.0 | 36.4 |
| Its machine's µs for a transaction | 81 | 107 | 135 | 135 | 147 |
| Of that, the pool; the collector | 47; 8 | 59; 13 | 76; 17 | 74; 18 | 82; 20 |
| The serial thread's µs: running; waiting for a core | 7.3; 4.4 | 7.8; 6.8 | 9.7; 8.8 | 8.7; 7.7 | 9.0; 8.8 |
| % of the time in the serial stage; waiting for a rehearsal | 85; 11 | 85; 17 | 80; 22 | 78; 24 | 78; 23 |
| Families loaded; keys fetched, for 1,000 transactions | 0; 1.1 | 25; 1.8 | 36; 2.6 | 39; 3.5 | 40; 4.8 |
| Cores idle; taken by the host | 2.2; 0.7 | 1.9; 0.8 | 1.8; 1.5 | 2.0; 0.6 | 1.9; 0.6 |

**The limit is the writer's processor.** It waited for the sender, storage and the indexers for under 4% of the first fifth, and next to none of the rest. It used five cores throughout, while a transaction's cost rose by four fifths.
The cost rose as its cache filled and it began to load families. How much of that was the host, which may also slow the cores that it leaves, was not separated. For four minutes of the third fifth the host took five cores, and the rate was 10,000.

The serial stage looks like the cap, but its thread waits for a core as long as it runs. So that thread was given a niceness of -15 for 30 s in each minute, five times.
Its wait fell from 7.4 µs to 2.0, and the rate rose only from 42,000 to 45,100, with the host taking a little less. At 147 µs, all eight cores would give 54,000. Sixty minutes needs 63,000, so it needs cheaper transactions or more cores.

The last small runs were merged 90 s after the end, which left 30. The keepers later held 13 to 14.7 GB each, with a merge under way.

## What stands in the way

1. **Writes that do not recover from a backlog** (C364).
2. **Peers with a fifth of a core each,** while they compile or their host slows them. Relays had cores to spare, so some of theirs should have gone to peers.
3. **The peers' full collections.** One machine can test this, in a run of a quarter of an hour.
4. **Closed claims,** only then. Their p99 was 1.3 times that of open ones in the quiet minutes.
