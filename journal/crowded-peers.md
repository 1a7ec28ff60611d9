# Many peers on few cores

## The problem

The full load has 500 peers and 220 cores in all, so a peer, its share of a relay and its load generator get about 0.3
of a core. Until now peers had only run eight at a time on one large machine. The first run at the real density, 36 on each
of two 8-core machines, collapsed. The JVMs took over 30 s to start, every driver reached its limit of 4,096 calls in
flight, and collections stopped them for up to 3 s.

The machines are virtual, with traffic through tunnels that use their own cores: three of 2 cores for the log, four of 2
for segments, one of 8 for the writer, one of 4 for the indexer and two of 8 for peers. The load is 3,000 tx/s, and 160 reads/s
a peer. Every figure is from one run of 30 or 40 s, after two or three minutes of warm-up. The same host differed by 2 to 6
times in p99 from one run to the next, with the time stolen by its neighbours, so trust the cores more than the waits.

## What each step showed

| Step | Peers a host | Cores a peer: driver, relay | Whole claim p99, ms |
| --- | --- | --- | --- |
| As released, without Datalog | 36 | All there were; 56% compiling | Collapsed |
| The quick compiler alone, without Datalog | 18 | All there were; a quarter checking answers | Collapsed |
| One answer in 16 checked in full, 32 reads at once, without Datalog | 8 | 0.40 | 23 |
| The same with Datalog, on runs of format 1 | 8 | 0.60 | 49 |
| Format 2, reads through the relay, writes from drivers of their own | 12 | 0.21, 0.11 | 13 |
| Sequels, the collector's flags, ZGC on the relay | 12 | 0.17, 0.12 | 9.3, and 20 on the other host |
| Slabs, more reading around, less inlining | 18 | 0.19, 0.09 | 16, and 50 |
| Huge pages | 18 | 0.18, 0.09 | 18, and 105 |

The first four rows have 200 million facts and 200,000 open claims, and the rest 400 million and 500,000. In the third and
fourth each peer also made 187 writes a second, where one of 500 makes six. The later rows leave out own-write reads. So the
fifth row's gain has three causes, which were not measured apart.

## Messages, not bytes

A healthy peer's profile was flat. The pull took 8%, decoding blocks 2%, and following the feed's frames 2%. The network
thread took 31%, and waking and parking other threads about 15% more. That is 250 µs a message, and the tunnel added 150.
A process that wakes 400 times a second on a crowded machine finds none of its code in the processor's caches. With 28
storage nodes a cold claim is four or five messages, a history about twenty, and a worklist more.

Three ways to send fewer:

1. **A cache of blocks in the relay**, behind the peer's own. [Built and counted](shared-cache.md): storage sees a fifth of the
   messages, but the peer sends as many as before, and still decodes.
2. **A cache in shared memory.** No message at all for a hit. Not built: it counts towards each peer's resident size, and a miss
   still fans out from the peer.
3. **The relay makes the read.** A read names a stretch of time, and any runs that tile it give the same answer. So the relay
   needs no agreement with the peer about roots, only one that reaches far enough. This is the one that ships. It is a decorator of
   `Runs` and three calls, and reuses the whole reader, with its filters and hedging. The decoder is compiled once, where it is hot.

A peer then made 385 calls a second. **Sequels** took that to about 190: with a unique value the relay sends its holder's family, and
with a family the small families that it refers to. It waits for the first and not for the second, since the peer may have them.
They are ordinary answers to ordinary reads, so the history cache knows nothing of them.

A relay that is slow is not shunned if it has answered anything meanwhile. At first any time-out shunned it, and in one cold start
the peers all went to storage, which cost the saturated machine more.

## The collector

| A peer's collector | Share of its processor time | Pauses |
| --- | --- | --- |
| G1 left to itself | 12% | 3 to 15 ms, about once a second, with a remark of 15 ms |
| Generational Shenandoah | 26%, and the driver took 0.37 of a core against 0.21, on the slower host | Under 2 ms |
| Serial, while overloaded | 24% | 50 to 170 ms |
| **G1 with a fixed heap, 64 MiB young, one copy of survivors, marking at 68%** | 7% | 5 to 12 ms, every 1.5 s |

Pauses take about 0.6% of the time, just under the 1% that would make them the p99. Copying survivors no times at all made the mixed
collections 10 to 40 ms, on the slower host. The relay's G1 paused 5 to 24 ms once or twice a second, for all its peers at once, so it has ZGC. Its cache
holds consecutive blocks in one array, since 2 GB of them would be ten million objects.

## The policy that turned new claims away

An import of 200 million facts had fallen to a tenth of its rate near 170 million, twice, for no known reason. The first guess was
the large merge that starts about then. But the indexer was idle, and the writer was fetching 0.58 keys a transaction in place of
0.09. Its cache had just filled. Caffeine admits a newcomer only if it has been used more often than the entry that it would
evict. One transaction uses its claim many times, so every closed claim had the highest count, and new claims stayed out.
That last step is reasoned, not measured.

Claims are busy for a while and then never again, which suits recency. The histories and the blocks now share one S3-FIFO, which
still resists a scan. The next import, with 200,000 open claims and on other machines, had no such fall, though its cache may not have filled.

## Losing and regaining the relay

Peers that read through a relay never run their own reader, so it is not compiled and has no blocks. A relay that comes back is as cold, and gets
a whole machine's reads at once. Each row is one run, in which one of two relays was killed and then restarted after 20 s.

| Whole-claim p99 of each 10 s, ms | While it is down | Once it is back |
| --- | --- | --- |
| All reads return at once | 1,475, 32 | 1,270, 2,048, 856 |
| [They return over 40 s](experiments/relay-return/) | 2,490, 109 | 95, 114, 26, 30, 20 |

The gradual return should ship once it has been through the fault runs. The first window needs each peer to keep its own reader warm, with one read in fifty perhaps,
which was not tried.

Cold peers have the same trouble with their own code. Less inlining cut the compiler's share from 16% to 7% in a peer's third minute, on different hosts, and the quick compiler
alone did not help. With warm relays, 12 peers a host worked off their backlog 40 s after the load began.

## Wrong guesses

- That a relay on the same machine always helps. With all of storage there too it only adds a hop: a claim new to a peer took 1.5 ms at the median, against the baseline's 0.8.
  Peers now read past it in that case, and it takes 0.6.
- That keeping the lists' values in the relay would lighten it much. No gain showed in one run, on hosts that were losing 5% to their neighbours.
- That the quick compiler alone would suit a peer with a fifth of a core. It saved the compiling, and still collapsed at half the density.
- That huge pages would help, as they do the writer. No gain could be seen.
- The driver asked a dated value for its t before it pulled, which put the date's round trip in front of the claim's.
- The driver ran every waiting read at once, so a backlog filled the heap, and the collector made the backlog worse. A peer does not bound
  how many small reads an application starts, and an application that does not either can still do this.

## What is left

A peer with its share of the relay takes about 0.3 of a core, at which 26 fill an 8-core machine. The full load in 220 cores therefore
has no room to spare, and a p99 of 5 ms needs about half that cost. The relay spends its time on blocks, at an estimated 35 µs each, mostly for lists.
The peer spends its on waking: every call passes through the network thread and back.
