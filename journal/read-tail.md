# What is left in the tail of a whole claim

## The problem

With [the relay's file](shared-files.md), an open claim takes 0.3 ms at the median, and the p99 is made by the reads that must cross the network. This entry has the density tests
that followed, and what each led to. A and B are the two machines of peers. B was the slower in every run. All ran on the same 13 machines, in this order, and no answer was wrong.

| Run | Build | A: p50, p99, cores | B: p50, p99, cores |
| --- | --- | --- | --- |
| 1 | `4b21a27e`, the first with the file. The relay was 90 s old, and the warm-up 240 s | 0.71, 3,470, 5.8 | Seconds behind, 9,110 claims refused, 7.5 |
| 2 | `67967b38`, with news from the file. Warm relays, 240 s of warm-up and 60 s timed | 0.30, 4.6, 3.6 | 0.53, 11.1, 5.5 |
| 3 | `9a3851a`'s peers and relays, with the new writer | 6.2, 5,570, 7.2 | 15.0, 4,880, 7.4 |
| 4 | `086755f0`, with hints and the three changes below. The relay was 35 s old | 0.30, 4.7, 3.5 | 0.37, 6.2, 4.2 |
| 5 | The same, with half of the peers varied. Warm relays, 220 s of warm-up and 180 s timed | 0.33, 4.9, 3.7 | 0.40, 191, 4.7 |

Run 3 had 20 pauses of the writer in its warm-up, and run 4 had 20 cuts. [The manual](figures-0.4.0.md#the-density-test) has the four runs after these. The machines' speed changed between runs, so only run 5 compares like with like.

## Where the slowest hundredth comes from

A round trip took about 1.4 ms from A, and a short read of storage, seen from the relay, over 2 ms at the median.

| Of all whole claims | Must wait for |
| --- | --- |
| 11.8% are own writes | The driver's own round trip, and the relay's lag behind the acknowledgment |
| 4.1 to 4.4% are closed claims | A call, a round trip to storage, and decoding |
| 0.6% are both, since one write in twenty amends a closed claim | Both round trips, one after the other |

So six tenths of the hundredth that may be slow are spent before any queue has formed. Fetching such a claim when its write reaches the relay would gain nothing,
since the read arrives at about the same moment. That is arithmetic, and was not built.

The model of a lean read path, which has no own writes, queries or checks, had a p99 of 2.6 ms on A and 2.9 on B, on 1.1 and 1.2 cores. Varve's reads that are not own writes have
4.0 to 4.3 on A and 5.1 to 6.1 on B. The difference goes with processor time, and the profile of that is flat:

| Of the peers' time on B in run 2 | Share |
| --- | --- |
| Whole claims, with own writes | 31% |
| Compilers and collectors | 20% |
| Datalog | 15% |
| Histories | 5% |
| The driver's sleeping, drawing and checking | About 15% |

## The relay's lag

On B an own write took 2.05 ms at its reader, against 0.49 for any other new claim. The relay asked for the feed, woke its follower, applied the reply, and only then asked
again. On a slow machine the waking and applying took as long as the round trip. Now the thread that receives a reply sends the next request, if the follower was waiting for it and
its pace allows. In run 4 that wait was 0.95 ms against 0.35 on B, and on A no better than before: 0.66 against 0.51.

The first version always kept a request ahead. A test showed that on a fast network the follower then applied replies that had been waiting for a whole cycle, which doubles the lag.
A pushed feed would remove the rest of the lag. At one message a millisecond for each of 20 relays, it would take most of what the writer's machine can send, so it was not built.

**Watching the file.** A read whose t is not yet in the file looks again every 0.2 ms, for up to 6 ms, and only then calls. In run 5 every other pair of peers called at once.

| Own write at its reader, ms | Watching | Calling |
| --- | --- | --- |
| A: p50, p99 | 0.62, 5.02 | 0.68, 5.15 |
| B: p50 | 0.92 | 1.03 |

The gain is small, and showed on both machines.

**Parties taken for a list.** A claim with 64 or more references to its four people looked like a list of 64 entities, and their names were asked of the relay by value although the file
had them. That was 2.3% of the peers' time. Families that a read keeps coming back to now count as shared. This was not timed alone.

## A smaller cache in the peer

In run 5 every other peer kept only [4 MiB of what it copies](experiments/small-peer-cache/).

| On A | 96 MiB | 4 MiB |
| --- | --- | --- |
| Whole claim: p50, p99 and p99.9, ms | 0.32, 4.93, 11.2 | 0.34, 4.90, 10.9 |
| Cores for each peer | 0.098 | 0.098 |
| The collector's processor time in the whole run, s | 1.35 | 0.86 |
| Most resident, MiB | 596 | 546 |

So a peer beside its relay gains almost nothing from its cache, and loses almost nothing. It stays, because a peer on a machine of its own needs it and one rule is simpler than two.

## A stall once in a relay's life

In run 5, B's relay fell silent for half a second. All 25 peers left it, ran code that had never been compiled, and came back, and reads waited up to 1.4 s. The same happened to both relays
in a later warm-up. No collection or safepoint was near. But each time the relay was about 13 minutes old, and its cache of histories then passes 786,432 entries, at which a hash table
doubles. The thread that doubles it holds the cache's lock.

[A small program](experiments/table-doubling/) showed it: the slowest insertion took 506, 512 and 427 ms, always at that entry. With the table made at its full size they took 10, 14 and 16 ms.
The tables of families are now sized at the start too. No relay with the fix has run long enough at density to show its effect there.

A peer also closed the relay's file when it left, and read by call for up to two seconds after its return. It now keeps the file for three seconds.

## Losing a relay, at density

[The manual](figures-0.4.0.md#under-stress) has the figures. With four peers on one machine, a lost relay had cost a p99 of 4 ms. With 25, the first pause cost 10 s on that machine and 6 s on the
other. The relay that was left refused lists, and its reads waited in its queue for one storage node. The same fault 80 s later cost 130 ms, and a kill after that 210.
So the likely cause is code that had never run: the file spares a peer nearly every call for a claim, so that path is compiled only when it is first needed, on a machine with no cores to spare.
That was not profiled.

Two remedies were tried before this: leaving a silent relay within 150 ms, and keeping a connection to the next one. The next to try is to go on reading the stopped relay's file, which stays right up to
its t, and to call only for what has changed since.

## A relay killed for memory

By default a relay took 18% of its machine as heap and twice that as cache. With the cache full that is 17.0 GiB of 31.4, and 25 peers of 600 MiB are 14.6 more. Short runs had never filled the cache.
In the burst of the long run, 40 minutes after the relay's start, the kernel killed it. The default is now 15%, and in a further burst with nearly full caches at least 2.4 GiB stayed available.

The script went on to kill that relay again, failed silently, and reported a minute in which losing it seemed to cost nothing. The next run's line of processor times, which had no relay in it, gave this away.

## Wrong guesses

- That the peer's cache made the tail through its collector. It does not show at the 99.9th percentile.
- That loading a relay could be made much cheaper. It is a flat profile of decompressing, decoding, merging and packing, at about 115 s on an idle machine and 170 to 220 s beside 25 starting peers.
- That four peers on one machine would show what losing a relay costs.
- That the silence was a lost packet or the collector.

## Not built

- Loading a new relay from another one, or from its predecessor's file, which would need no decoding.
- Answering lists from the file. They are most of the calls that are left, and by arithmetic about 0.4 of a core for a machine.
