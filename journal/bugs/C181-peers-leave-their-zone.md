# C181: peers leave a near relay, and drift to one

With 96 peers on real machines, one of two relays took 3.4 cores and the other 1.2. That run did not record why each peer moved.
Three causes were then shown in tests, and any of them could have done it.

| Cause | Before | Fix | After |
| --- | --- | --- | --- |
| A peer that the cluster file does not list has no zone | A queue of 4 ms drove all 40 peers out of their zone | A relay at twice the round trip counts as in another zone | None leaves |
| Any round trip that was 0.5 ms shorter was worth a move, and all peers agreed on which machine was quickest | One of four relays drew 39 of 80 peers | A smaller difference than twice counts for nothing | Under 26 |
| A relay's queue included the time that a caller took to send. Healthy peers that left only raised that mean | With 3 calls in 10 sent 60 ms late, an idle relay reported 18 ms | Each 32 calls in a row count as their median | 0 |

## What else was considered

- **Nearness in both directions**, as for listed peers. Peers then kept returning to a full zone and leaving it again. So nearness by round trip only holds a peer, and it takes a real gain to bring one back.
- **The shortest wait in each 50 ms.** Not built. A relay has several network threads, and one of them is idle until it is nearly full.
- **The median of a whole second.** Not built. It would hide a relay that stalls for a third of the time.

## Cost

A zone's relays now keep their unlisted peers until the queue is 5 ms more than the longer trip. A relay sorts 32 numbers for every 32 calls, which was not timed.
If most of a relay's callers are slow to send, it still reports their delay.

## Tests

`LoadBalancerTest` and `QueueDelayTest`.
