# The full size

## The problem

Five billion facts and 500 peers, at 3,000 tx/s and 80,000 reads/s, on 220 cores. After storage, the writers and the indexer, that leaves twenty
machines of 8 cores, each with 25 peers and a relay, and 2 ms of processor time for each read. [The last step](crowded-peers.md) had cost 1.75.
The figures are in [Performance](figures-0.2.0.md#at-full-size). **The p99 was missed by far.** This entry has how it got there.

The machines are virtual and share their hosts. Every figure is from one run, and the same machine's speed moved by two times within minutes. So counts and
shares are firmer than waits, and no two runs are a clean comparison.

## The steps

The climb was 24 peers, then 50 on about 480 million facts, then the full size. The planned step at 200 peers and 2 billion facts was left out, since the
import took 55 minutes and could be paid for once. The steps at 50 peers ran beside it, with three storage nodes.

| Step | Peers | Cores in use of a machine's 8 | Whole-claim p99, ms |
| --- | --- | --- | --- |
| `41bd843`, on two machines | 50 | 5.4, 6.0 | 9.5, 14 |
| The quick compiler alone | | 6.6 | 30 |
| A young generation of 150 MiB | | 5.3 | 7.5, with full collections |
| Histories and whole extents kept by the relay | | All | Collapsed: 17,000, 25,000 |
| Waiting for a busy relay; lists made by it | | 6.3, 6.5 | 11, 86 |
| The driver no longer hurrying the feed | | 4.4, 5.0 | 6.2; and 186 on the other, in two stalls |
| The full store (`626f77d`) | 500 | 7.3 on the one sampled | Collapsed in the warm-up, with the relays out of heap |
| Smaller caches, and a home for each list | | 5.2 to 7.5 | 10 to 50 on fifteen machines. Five fell up to 20 s behind |
| Seven of the machines exchanged; 200 s | | 4.2 to 6.8 | 38 |
| A home for each busy family too; 57 s | | 4.7 to 7.4 | 56 |
| Without that (`8821361`); 30 minutes | | | 13,400. Nineteen of the machines: 63 |
| Three more exchanged; 8 minutes | | | 1,790. Eighteen of the machines: 28 |

The rows for 50 peers leave out own-write reads.

## What each bottleneck was

**The relay decoded every claim again for every peer**, a third of its time, and went to storage for a claim's newest facts after each flush. It now follows the
feed with a peer's own cache, and sends a history as the bytes that it holds. A history that reaches past the peer's basis is no different from reading as of an
earlier one, so the peer needed no new rule. The relay's cost at 50 peers went from 1.4 to 1.1 cores, with the lists' change in the same step.

**Falling back made overload permanent.** A call that the relay had not answered in 400 ms was made again on storage. When storage was slow for a moment, 25 peers
each did that, through code that was not compiled, and filled their caches of blocks. The machines did not recover in three minutes. A peer now asks whether the relay is
alive, and waits if it is. The next run had the same stall and recovered in 30 s. A review then found that a relay cut off from storage counted as alive, so the probe checks that too.

**The relay's caches added up to 83% of its heap**, since three changes had each taken a share. ZGC stalled. They are now about 55%.

**Lists were two thirds of the requests to storage**: 8,100 of 12,500 ranges a second from one relay, since twenty relays each fetched the same blocks. Each list now has a home
on one relay. Lists then took 2,100 of 7,800. The price is a round trip, and that every machine's Datalog sees the tail of the slowest.

**A peer's other calls.** Dates were 15% of its calls, by arithmetic, so it keeps the last million instants. Manifests cost it a TLS connection to each of 38 keepers, and 19,000
handshakes on one-core nodes is the likely reason why first reads took over 4 s. They now come through the relay. Neither was measured alone.

**What is left is the processor on the peers' machines.** A read costs about 1.3 ms there, in a flat profile:

| Of a machine at ordinary speed | Cores |
| --- | --- |
| Peers: pulls, queries, and the load's own checks | 1.1 |
| Peers: the network thread, a quarter of it useful work | 1.0 |
| Peers: the feed, the collector, compiling and the load's own-write calls | 0.8 |
| Relay: 2,700 orders and 3,600 messages to storage a second | 1.3 |
| Relay: ZGC | 0.25 to 0.5 |
| The tunnel and interrupts | 0.5 |

Twenty-six JVMs take turns on each core's caches, so the work is bound by memory. A loop of random look-ups, run on 28 machines at once, differed by four times between the
slowest and the fastest, and a machine's p99 followed it: 9 ms at a score of 2,000, 15 to 20 at 1,300, and collapse below 950. With any peer at random, one slow machine in
twenty has 5% of the reads, and so sets the p99 of all.

**A collapse may feed itself.** On a machine that fell behind in the second run, the time stolen by its host had risen sixfold and the relay's major collections took 25 to 40 s, not 10. Its peers' logs
also show them reading from keepers. A starved relay fails its 200 ms probe, so the fallback that was meant for a dead relay still fires on a starved machine. That is the first thing to
look into, by slowing one machine on purpose. Losing a relay has the same shape: 25 cold readers cannot do its work in the time that the machine has.

## Homes for families

The lists' remedy was [built for families too](experiments/family-homes/). Relays' cost fell from 1.8 to 1.6 cores, and their messages to storage from 3,500 to 2,600 a second. But
the p99 of newest reads on the ten healthiest machines rose from 7 to 15 ms to 13 to 19, since each now waited for the slow ones. The machines were also slower in that run. A
list has 50 ms to spend and a claim has 5, so it was left out.

## The peers' collector

A peer beside a relay needs no large cache of blocks, and the room went to a young generation in which unindexed facts die. Pauses fell from about 0.6% of the time to 0.4%.
Those flags were first made the default. On a peer that reads storage itself, with full caches, they brought a full collection every half minute, so they are a file of
their own. Beside a relay a mixed collection still ran out of room about once in six minutes, and stopped the peer for 100 ms or more. In the second run twelve machines marked sooner
and moved fewer old regions at once. Their 25 peers had 1 to 7 full collections in twelve minutes, and 20 on one that was overloaded, against 37 to 69 on the other eight. Those flags ship.

## Wrong guesses

- **That choosing fast machines would help for long.** The slowest seven were exchanged. The fastest of all, twenty minutes later, was among the slowest.
- **That the relay should have priority.** With it, ten machines improved by as much as five without it did.
- **That huge pages would help**, for the relay and the peers. Ten machines with them were no better than ten without.
- **That the extents which lists ask for would fit in a relay whole.** They filled its 1 GB for that, and messages to storage did not fall: 3,800 a second against 3,500. The rule is still there.
- **That a larger reserve would end the full collections.** It did not.
- **That waiting is a neutral way to watch.** The driver timed visibility by waiting for a future transaction. That made its peer poll without a pause, which cost 1.3 cores a machine and
  showed commits within 6 ms. A subscription to the log waits in the same way.
- **That a minute is enough for a restarted writer.** It refused 26,000 writes in the half hour's warm-up, while it loaded the open claims.

## Not built

- **Calling the relay from the reading thread**, past Netty. By the profile it would save 0.45 of a core and one wake-up in six. It is a second transport.
- **Peers that hold no unindexed facts**, and ask the relay what has changed. Following is only 0.6 of a core for 25.
- **A queue that puts claims before lists** on a machine that has fallen behind. It would help the number that matters, and belongs to the application as much as to the peer.

## Before: a tenth of the size

At `d99f2d9`, 24 peers on two machines of 8 cores made 3,840 reads/s for 30 minutes, at 3,000 tx/s on 455 to 584 million facts. A whole claim took 2.2 ms at the median and 18 at p99,
Datalog 55 at p99 and a commit 38. Losing a relay cost windows of 1 to 2 s at p99, and a cold start of the peers 40 s.
