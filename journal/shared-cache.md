# Family cache or block cache, and sharing one on a machine

## The problem

At full size about 36 peers run on each machine. Each has 192 MiB of cache and sees 160 reads a second, so each learns the same parties, claim
numbers and popular claims alone. [The first comparison](read-path.md#family-cache-against-block-cache) of the two kinds of cache had a store
of 20,000 open claims, and left sharing out.

## Method

The [replay](fetch-storm.md#method), with 500,000 open claims and real cache sizes, making whole-claim and history reads with every answer checked.
The shared cache holds blocks, and stands between 36 peers and storage. It is in [experiments/shared-cache](experiments/shared-cache/). All four
combinations have the same 192 MiB a peer. Those that share nothing are the mean of three peers. Each is one run, from a cold start.

## The four combinations

In the fifth minute. Messages, requests and bytes are those that reach storage, for any read. Rounds and time are for a whole claim.

| MiB a peer: families, blocks, shared | Messages | Requests | KB | Rounds to storage | With 0; with 2 or more | Calls to the shared cache | Peer's µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Families: 96, 96, 0 | 1.39 | 3.51 | 4.9 | 0.73 | 38%; 10.6% | | 330 |
| Blocks: 0, 192, 0 | 1.85 | 3.85 | 5.0 | 1.09 | 22%; 27.6% | | 472 |
| Families, shared: 96, 16, 80 | 0.31 | 0.43 | 0.5 | 0.26 | 75%; 0.7% | 1.42 | 335 |
| Blocks, shared: 0, 32, 160 | 0.32 | 0.43 | 0.5 | 0.27 | 74%; 0.7% | 1.73 | 541 |

In the first minute, the two that share nothing sent 2.03 and 2.15 messages and 12 KB a read. Both shared ones sent 0.70 and 2.1 KB. The shared
cache held 720 MiB after one minute and 1,700 MiB after five, so it never filled.

- **Sharing wins at storage**: 4.5 times fewer messages, and a tenth of the bytes.
- **The family cache wins at the peer**, shared or not. Blocks alone take 40% to 60% more processor time, since every hit decodes.
- **Sharing blocks does not spare the peer a message.** It makes 1.42 calls to the cache where it sent 1.39 to storage, and the cache then sends 0.31
  more. The table's times leave all messages out. A bare call over TLS on loopback took 350 µs of processor time at its two ends together, the caller's waking included, and
  0.3 ms at the median (three windows, on a busy machine). That is as much as the read itself.
- **It does not take the miss out of the 99th percentile** either. A quarter of reads still go to storage. But those that go twice fall below 1%.

The store here is 3 GB, against about 90 at full size. So more of the 5% of reads that pick any claim were hits than would be there.

## The choice

Families in each peer, over blocks shared by the machine. The shared cache is a relay on the same machine, which answers with exact rows and not
with blocks, so the peer is spared the decoding too. A peer with no relay beside it keeps the first row's caches.

Not built: a cache in shared memory, which would need no call at all. It would have to survive a peer that dies while writing to it, and peers are
libraries inside other people's processes.
