# The baseline of the read path, with relays apart

On 220 cores, `8a3900f3` answered 44,000 of 80,000 reads a second. `bin/bench run` could not show that: it had one relay,
whose file every peer read, and all processes shared the cores. Its scenarios now can.

**The baseline is the product of `75f4f5b7`.** To time it beside a change, check it out and give it to `bin/bench --product`.
Each figure is **one run**, on an otherwise idle 32-core AMD EPYC virtual machine, at 3,000 tx/s. No answer was wrong, and every audit passed.

## What a read costs

| `bin/bench run …` | `overload --seconds 100 --overload 40:20:6`, before the overload: the same as `steady` | `rate quick --warmup 120`, best step | `floor --seconds 20` |
| --- | --- | --- | --- |
| Reads/s | 5,999 | 8,878 | 12,018 |
| Whole claim p50, p99, ms | 0.98, 6.8 | 0.84, 5.4 | 0.40, 2.1 |
| Own write; Datalog; history; commit, p99 | 11.3; 13.9; 10.3; 19.5 | 7.8; 12.0; 9.5; 8.7 | 3.3; 2.8; 2.0; 2.9 |
| Peer, µs a read | 1,261 | 912 | 200 |
| Of that, in the call; compiling | 502; 593 | 461; 361 | 147; 41 |
| A peer's compiling so far, s | 17.8 | 16.5 | 4.3 |
| Relay, µs a read | 509 | 336 | 97 |
| Calls; KB received, a read | 1.30; 8.7 | 1.12; 8.3 | 0.80; 13.3 |
| Driver, µs a read (checking) | 120 (33) | 116 (34) | 72 (0) |

Peers were still compiling after 190 s. The search's steps above 8,878 had a p99 of 29, 29 and, at 12,400 reads/s, 161 ms. One at 5,600 had 24.

Relays counted under 0.005 requests to storage a read, although 5% of reads are of closed claims. Why was not traced.
Settle that before judging work on cold claims with this store.

## The collapse

| Run | Result |
| --- | --- |
| That overload: 36,000 reads/s for 20 s | 15,687 a second were answered, and **106 of them within 50 ms**. 242,448 failed. Normal 14 s after its end |
| `testing/checks/cold_relays.py --warmup 90` (C157) | Answers fell from 6,000 a second to 190. 7,026 reads failed, and the relays were **not all warm after 190 s**. With no load they take about 2 minutes. The warm-up was too short: the p99 before was 98 ms |
| `testing/checks/cold_writer.py --peers 10 --warmup 20 --reads 300` (C158) | 390 of 3,000 tx/s succeeded at the first try, a minute after the restart. 164,354 commits failed |
| `full --peers 75 --writers 0 --warmup 100 --ramp 60`, on `fdd6f892` | 4,606 of 12,000 reads/s, with a median of 28 s. The peers' 14 cores were full, and the relays' half idle |

The last row was the first guess at a steady run. It overstates the load: each peer wrote 40 tx/s, where one of 500 writes 6,
and the load began before the peers had started. So the scenarios have two writers of their own, wait longer, and `steady` has half the rate.

`commits_stop.py` (C159), `cold-peers`, `relay-faults`, `losses`, `delay` and today's `full` have not been run on 32 cores.

## The driver's cost

Its profile was flat, and most of it was cold code. Three things changed together, and were not timed singly:

- It asked the peer for its t twice for each read, which was 12% of its samples. It now holds a newest read against the highest t of all earlier answers and acknowledgments. That also catches a basis that goes back.
- A read is one object, with no lambdas and no comparison of records, which were about 8%.
- Reads are drawn a tenth of a second at a time.

| Driver, µs a read | Before | After |
| --- | --- | --- |
| The collapsed run above | 673 | 538 |
| One reader at 160 reads/s on two crowded cores, three runs each in turn | 181, 177, 197 | 173, 182, 138 |

The second row's ranges overlap, so the gain is small at best. The driver is 9% of a reader's process in `steady`, and with nothing to check it
still takes 72 µs. Passing own writes on was left as it was.

## Choices

| Need | Chosen | Not built |
| --- | --- | --- |
| No shared file | Relays at 127.0.1.2, which is no interface's address. The report counts reads of the file | A switch in the product, which old builds lack. Network namespaces, which need root |
| Delay | A TCP proxy in the runner | netem, which this kernel lacks. VDE's wirefilter, which needs root and tap devices |
| The yardstick | The real driver, on a model's nodes | The model's own driver, whose cost would differ. Its reading of a shared file |
