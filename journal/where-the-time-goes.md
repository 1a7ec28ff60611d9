# Where the time goes at full size

## The question

The [whole store](five-billion.md) has been run with 42 peers, and the whole load with 400 million facts on 382 cores. Nobody has run both together.
One machine cannot: three copies of the store take about 470 GB, and 500 peers 375 GiB of memory.

- Do 500 peers hold 80,000 reads and 3,000 transactions a second on 5 billion facts and 220 cores, before and after the short path for claims?
- Do closed claims, which come from storage at this size, set the p99? If not, what do the slowest 1% wait for?
- What limits the import, and why does its rate halve?

The import needs only the store's machines, 90 cores. Those of relays and peers were added once it had ended.

## The answer

**The full load does not hold on 218 cores, before or after.** Of 81,120 reads a second, 35644b19 answered 54,700 and fe43fb94 70,800. Both kept up 3,000 tx/s, and no answer was wrong.
The limit has moved from the peers' cores to the relays, whose time goes to lists and to storage. Only a quarter of the load was steady, with a p99 of 92 ms.

**Closed claims do not set that p99.** They are 4% of claims and 7% of the slowest. These machines do: the yardstick's p99 was 83 ms.
But a closed claim takes 18 ms at the median, against 9 for an open one. So closed claims will set the p99 on quiet machines, once the rest is mended.

## Method

There were 61 virtual machines in three zones, at a cost of 304 core-hours. Their traffic went through tunnels that use their own cores, and their hosts took from none to 70% of their time, changing by the minute.
None was exchanged or left out. Every figure is from one run of a minute or less, where the target asks for 30. So counts and shares are firmer than waits.

| Role | Machines and cores |
| --- | --- |
| Log; keepers | 3 of 2; 36 of 1 |
| Transactors | 2 of 8 |
| Indexers. Two became relays after the import | 3 of 8 |
| Relays, with default settings | 6 of 8 |
| Peers, 39 on each, which all wrote too. One had been the importer | 13 of 8 |

```sh
hosts.sh ADDRESS watch
hosts.sh ADDRESS import --facts 5000000000 --open-claims 500000
ALL='--facts 5000000000 --peers 39 --uniform-closed --start-at …'
hosts.sh ADDRESS floor density f1 $ALL --warmup 70 --reads-each 80 --seconds 30 --then 50:3000:81120
hosts.sh ADDRESS density b1 $ALL --warmup 180 --seconds 60     # 35644b19. Then every node was restarted on fe43fb94
hosts.sh ADDRESS density a1 $ALL --warmup 180 --seconds 60
hosts.sh ADDRESS density a2 $ALL --warmup 150 --reads-each 80 --seconds 60 --then 40:3000:20280 --then 60:3000:60840
hosts.sh ADDRESS density a3 $ALL --warmup 0 --reads-each 40 --seconds 150 --fault relay-2:kill:120:20
hosts.sh ADDRESS floor density f2 $ALL --warmup 110 --reads-each 40 --seconds 40
```

The merge of the import's runs went on throughout, on three cores and up to 100 MB/s. Each relay had 24 GB of disk, where the manual asks for 128.

## The table

Waits are of whole claims, in ms. A refusal counts as over any limit.

| | The limit | Before | After | After, at a quarter of the reads | The yardstick, at a quarter |
| --- | --- | --- | --- | --- | --- |
| Reads answered a second | 81,120 | 54,700 | 70,800 | All 20,280 | All 20,280 |
| Claims refused | None | 22% | 11% | None | None |
| **Typical; slowest 1%** | **2.7; 6** | 28,000; refused | 23,000; refused | **10.0; 92** | 5.8; 83 |
| The same, on the median machine | | 28,000; refused | 24,000; refused | 7.6; 61 | 7.9; 60 |
| Open | | | 25,000; refused | 8.6; 81 | |
| Closed | 5; 9 | | 25,000; refused | 18.2; 111 | |
| Own write | 5; 9 | 774; 9,000 | 39; 3,200 | 19.2; 136 | 17.2; 136 |
| Past by number, p99 on the median machine | | Refused | Refused | 40 | 48 |
| Commit | 6; 10 | 189; 3,100 | 21; 420 | 13.3; 95 | 14.0; 92 |
| Cores that the host took from the median machine of peers | | 0.5 | 0.6 | 1.2 | 2.5 |
| µs of a peers' machine for a read | 1,280 at most | 1,660 | 1,110 | | |
| Of that, in the call | | 701 | 314 | 447 | 301 |
| µs of a relay's machine for a read | 590 at most | 650 | 490 | | |
| KB a read | 13 at most | 9.8 | 8.3 | 8.5 | About 14 |
| Relays' requests to storage a second | | 29,600 | 13,700 | 4,200 | |

**How the limit was counted.** With no load, each machine of peers fetched 3 KB from a relay's machine 2,000 times. The median pair took 2.4 ms, and 6.2 at p99. The pairs' p99 ran from 2.6 to 21.
A claim needs one such trip and 0.3 ms of computing. A closed one, an own write and a commit need two, and a commit a sync of 0.9 ms too. For their p99, one trip is slow and the other typical.
So **no design has a p99 of 5 ms on these machines.** One stream carried 107 to 264 MB/s, and 180 at the median. The budgets share 104 cores, 48 cores and six such links among 81,120 reads.

The last two columns are no fair pair, since the hosts took twice as much from the yardstick.

### Phases

| Seconds | The limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| The import, by transactions saved | 1,900 | 2,210 | 4,910 | 5,442, and indexed 8 s later |
| Six relays load 9.1 GB each, before | 50 | 81 | 83 | 83 |
| 10.1 GB each, after | 56 | 125 | 156 | 156 |
| A peer's first answer, before | | 30 | 35 | 37 |
| After | | 27 | 38 | 49 |
| The yardstick | | 24 | 31 | 33 |

A relay's limit is its bytes over one link. The second loading is not like the first: the keepers had just restarted, and the relays copied a third or more of their families from each other.
A peer's start is mostly that of 39 drivers' JVMs on 8 cores, as the yardstick shows.

### What the machines did

These are shares of each role's cores, in %. Sending is time in the kernel, the tunnel and interrupts. No role idled for its disk over 1% of the time, but for the log's 3 to 6%.

| | Computing | Of it compiling | Of it collecting | Sending | Taken by the host | Idle | Threads waiting for a core, on each machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Peers, before | 64 | 15 | 4 | 23 | 11 | 1 | About 400 |
| Peers, after | 55 | 24 | 2 | 21 | 10 | 14 | About 80 |
| Peers, at a quarter | 39 | 23 | 0 | 13 | 18 | 30 | 16 |
| Relays, before | 55 | 0 | 10 | 20 | 7 | 18 | 8 |
| Relays, after | 53 | 0 | 8 | 20 | 13 | 13 | 7 |
| Relays, at a quarter | 23 | 0 | 2 | 18 | 20 | 39 | 1 |
| Keepers, before | 16 | 0 | 3 | 32 | 17 | 34 | 1 |
| Keepers, after | 12 | 1 | 1 | 25 | 14 | 50 | 0.7 |
| The log, after | 9 | 0 | 1 | 28 | 14 | 43 | 0.3 |
| Transactors, after | 9 | 0 | 2 | 13 | 2 | 76 | 0.1 |

### Why the slowest were slowest

**Before,** every machine of peers was full.

**After,** six of the 13 still were. The other seven had cores to spare, and fell just as far behind, with their threads asleep in calls.
Five relays were 78 to 85% busy and sent about 110 MB/s each. The host took 55% of the sixth. Whether their loops or their links gave out first was not separated.

- **A relay's time does not go to claims.** In 25 s of one relay's profile, at three quarters of the load, Datalog had 38% of the samples, and fetching and decoding from storage about 36%. The claims' loops had 11%.
  The largest single class was `Spans.Cut`, with 14%.
- Only about 3,000 of the relays' 11,400 fetches a second were for claims. A request to storage took 15 ms on average, and 9 at a quarter of the load.
- **A read is twice as large as on a small store,** 8.3 KB against 4.0. So the full load needs 112 MB/s from each relay, which is all that the slower links carry.
- **Compiling takes 24 cores of the peers' 104,** at any load, four minutes after their start. That includes the driver's own code, which was not told apart here.

**At a quarter of the load,** the slowest 1% of claims were these:

| % of the slowest; of all | Varve | The yardstick |
| --- | --- | --- |
| Open | 61; 84 | |
| Closed | 7; 4 | |
| Own write | 32; 12 | 40; 12 |
| Mostly waiting for a core | 42; 10 | 16; 4 |
| Mostly waiting for a reply | 39; 85 | 76; 76 |
| Mostly stopped by the collector | 15; 1 | 5; 0 |
| Mostly late to start | 4; 1 | 2; 11 |
| Mostly computing | 0; 3 | 0; 10 |

The 13 machines' p99 were 46, 50, 50, 52, 56, 57, 61, 77, 87, 94, 121, 134 and 151 ms. The last two were full, even at this load. The four before them lost 1.9 to 3.4 cores to their hosts.

## Other loads, and faults

| On fe43fb94 | Failed claims | Typical; p99 | The median machine |
| --- | --- | --- | --- |
| Half of the reads | 0.25%, on three machines that were full | 15; 15,800 | 11; 112 |
| The yardstick, at half | None | 4.4; 90 | 4.0; 30 |
| Three quarters | 0.12% | 56; 13,000 | 41; 7,900 |
| All peers cold at a quarter, with no ramp: the first 30 s | 410 | 40; 14,100 | 41; 1,250 |
| The next 30 s | 390 | 8.8; 22,400 | 8.0; 72 |
| Seconds 90 to 120 | None | 8.6; 169 | 6.9; 51 |
| Then a relay killed, for 20 s | None, and one history timed out | 8.5; 200 | 6.6; 51 |

At half, the three machines were still working off the backlog of their warm-up: the p99 of all fell from 29 s to 0.7 within the minute.
In the cold start, one machine had all but one of the failed claims, and needed 100 s. Its host took up to 3.4 cores. 1,624 commits failed and were sent again.
The killed relay took 29 s to read its file and catch up. No peer had more than 603 MiB resident, and at most 480,000 facts were unindexed.

The audit found all 2,820,000 transactions of these runs in the log, once each and in order, and held 72 million answers against it. The imported store was not put through `verify`.

## The import

It ran 35644b19, and saved 227,292,768 transactions in 91 minutes, against a target of 40. The limit is about 32 minutes, since the writer sent 343 GB over a link of 180 MB/s.
Its eight cores would need 31 minutes at the cheapest that a transaction was, 66 µs, and its serial stage 28.

| The writer, by 18 minutes | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Thousand tx/s | 57 | 46 | 34 | 32 | 40 |
| Cores that its pool ran on | 2.7 | 2.9 | 2.7 | 2.5 | 2.9 |
| The pool's µs for a transaction | 48 | 63 | 77 | 79 | 73 |
| Cores idle, of 8 | 2.9 | 2.5 | 2.4 | 2.5 | 2.5 |
| Families loaded from storage a second | 240 | 1,460 | 1,280 | 1,240 | 1,600 |
| Cores taken by the host | 0.2 | 0.1 | 0.4 | 0.7 | 0.1 |

| % of cores | Computing | Sending | Taken by the host | Idle | Busy: half, 90%, the last machine |
| --- | --- | --- | --- | --- | --- |
| Transactors | 37 | 9 | 12 | 41 | 29; 63; 63 |
| Indexers | 28 | 9 | 5 | 59 | 32; 47; 47 |
| Keepers | 10 | 16 | 10 | 66 | 25; 30; 48 |
| The log | 10 | 20 | 10 | 57 | 28; 35; 35 |
| The importer | 8 | 5 | 20 | 67 | 13 |

**Nothing was full.** The writer's pool ran on about three cores from start to end, so the rate was three cores over a transaction's cost.
That cost rose by half from minute 13, when the cache of current values had filled its 4 GB and began to evict and load. The worst minutes, at 23,000 tx/s, were those in which the host took over a core.
The serial stage was a third busy, and was parked for over 10 ms only 7% of the time, so it did not stall on storage. Old collections took half a core, and no allocation stalled.

The likely cap is the pipeline's width: six slices are rehearsed at once, and about 4.3 threads were running or ready. [A later test](import-window.md) did not bear that out. [The rate of an import](import-rate.md) has what has been changed since.

## What went wrong

- **The yardstick is no floor at the full rate.** It would need 190 MB/s from each relay, and fell 20 s behind. Its calls have no time limit, so 92 drivers had to be killed after its nodes were stopped. It should send what Varve sends.
- The driver first counted a busy claim as closed from its closing until its successor opened, which made 12% of claims closed. That was mended after the run before, whose split is left out.
- **A transactor that starts before storage gives up its warm file.** Both logged "cannot use its file of current values: cannot read SegmentId" when all nodes restarted together. Each then copied the other's, in 113 and 118 s. It is not fixed.
- With two of the three listed indexers stopped, the third signed no checkpoint after its restart, as documented. It went on indexing.

## What stands in the way

1. **The relays' lists,** at this size. With storage's part they are most of a relay's time. Small stores hide that, so profile them with `--relay-cache` set low.
2. **Bytes.** Either a read gets smaller, or the load needs more relays with fewer cores each.
3. **Peers with a fifth of a core each,** which compile for minutes. One slow machine in 13 has 8% of the reads, and so sets the p99 of all.
4. **Closed claims,** only then. Routing by key is not yet the next step.
