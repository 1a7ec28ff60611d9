# Starved peers, and the choice of relay

[C180](bugs/C180-starved-peer-reads-storage.md) and [C181](bugs/C181-peers-leave-their-zone.md) are fixed. A first [trial](experiments/starved-peers/trial.patch) failed, and is not in the product.
Its cases are in [a second patch](experiments/starved-peers/tests.patch).

## The problem

With 96 peers and two healthy relays, peers that were short of processor time hedged their calls and read storage. Peers also drifted to one relay, out of their own zone.

## A starved peer blames its relays

`StarvedPeerTest` lets a peer run for 0.5 ms between pauses. The trial has four parts, which were not measured apart:

- A silent relay is hedged only once a second has answered a later ping.
- A call's wait leaves out the stretches in which it got no processor time. Before a hedge, it also leaves out the backlog of replies.
- The roll call of relays is timed in ticks.
- `LagDetector` leaves out the lateness of its own timer.

Counts are for two seeds, in no order.

| Case | Before | With the trial |
| --- | --- | --- |
| Pauses of 60 ms, 100 reads: hedges | 4 (one seed recorded) | 0, 0 |
| Pauses of 1.6 s, 20 reads: hedges | 2, 6 | 0, 0 |
| Pauses of 1.1 s, one relay killed: requests to storage | 0, 11 | 0, 0 |
| Replies up to 2.4 s late: requests to storage | Not counted | **34, 59** |
| The same: hedges | Not counted | **14, 1** |
| Pauses of 60 ms, one relay paused: early reads end in time | Yes | **No** |

The trial also fails `PeerOverloadTest.aPausedRelayCostsAFewHedgesAndAKilledOneLess` on seed 2. So it makes a real loss worse. The wait for the second relay's ping is the likely cause, which was not traced.

## What was chosen

The peer measures its own delay, as the lateness of its last eight or so timers in all, and waits that much longer for a relay. A peer that runs on time behaves as before, so it notices a real loss as soon.

Five peers shared one core, and two relays another, with only the quick compiler. They were offered 2,500 reads a second, about twice what they could make.
The builds differed only in the peer's choice of relay, and had temporary counters. Runs were in the order old, new, new, old, new, old. Counts include the warm-up.

| Runs 1, 2, 3 | Before | After |
| --- | --- | --- |
| Hedges | 1,056, 684, 697 | **66, 184, 117** |
| Calls | 17,815, 12,860, 16,355 | 15,711, 14,082, 17,877 |
| Reads answered a second | 1,457, 770, 1,170 | 1,132, 845, 1,265 |
| Peer, µs a read | 518, 1,045, 653 | 680, 916, 619 |

**No gain in speed was shown.** Runs of one build differ more than the builds do. Neither build read storage, so that part is shown only in the simulation.

Little gain should be expected. In the profile of one peer [on 70 cores](seventy-cores.md), hedging had none of 1,643 samples, and pings 4.
Another 121 were in `Host.callAndWait`, the way that a call takes when none of the eight blocking connections is free.

Two cases are not covered. Replies that queue in the network while the peer's timers run on time still count against the relay.
And a poll that times out during a handshake counts as a failure and not as silence. That is by reading, and may explain six turns to storage in a run where every process was starved.

## Peers drift

- A peer that is not in the cluster's file has no zone, so only the round trip keeps it near. In `LoadBalancerTest`, a fixed queue of 4 ms drove all 40 peers out of their zone in two minutes.
- A relay's queue includes the time that a peer takes between stamping a call and sending it. One caller that was 60 ms late made an idle relay report 30 and 61 ms. The healthy peer in that test did not leave, and why is not known.
- A full zone kept 30 of its 40 peers, with no move seen in two minutes, and got the rest back. So no flapping was seen.

[C181](bugs/C181-peers-leave-their-zone.md) has the fixes.

## A claim by date

By the code, this is already one round trip. `Snapshot.tAt` passes the claim's key, and `RelayedDb.askForDate` sends it with the date.
That was not confirmed by a count: none of the 48 reads in `DatedReadTest` sent a date, most likely because the peer knew so recent a date itself.
In the peers' profile, calls with a date took 1.6% of the processor time, and all calls for claims about 18%.
