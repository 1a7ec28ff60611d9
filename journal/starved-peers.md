# Starved peers, and the choice of relay

Status: unfinished. The [trial](experiments/starved-peers/trial.patch) below fails tests, and is not in the product.
One test each is kept for [C180](bugs/C180-starved-peer-reads-storage.md) and [C181](bugs/C181-peers-leave-their-zone.md). The other cases named here are in [a second patch](experiments/starved-peers/tests.patch).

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

## Peers drift

- A peer that is not in the cluster's file has no zone, so only the round trip keeps it near. In `LoadBalancerTest`, a fixed queue of 4 ms drove all 40 peers out of their zone in two minutes.
- A relay's queue includes the time that a peer takes between stamping a call and sending it. One caller that was 60 ms late made an idle relay report 30 and 61 ms. The healthy peer in that test did not leave, and why is not known.
- A full zone kept 30 of its 40 peers, with no move seen in two minutes, and got the rest back. So no flapping was seen.

Not tried: to take nearness from the round trip where zones are unknown, and to report the mean of each 50 ms's shortest wait.

## A claim by date

By the code, this is already one round trip. `Snapshot.tAt` passes the claim's key, and `RelayedDb.askForDate` sends it with the date.
That was not confirmed by a count: none of the 48 reads in `DatedReadTest` sent a date, most likely because the peer knew so recent a date itself.
In the peers' profile, calls with a date took 1.6% of the processor time, and all calls for claims about 18%.
