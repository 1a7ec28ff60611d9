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

Relays counted under 0.005 requests to storage a read, although 5% of reads are of closed claims.
So these figures [say nothing of cold claims](#why-closed-claims-were-not-cold).

## What the fixes since the release cost

They cost nothing that this load shows. `8a3900f3` and `0968416b` ran in turn, the release first, three times each on the same kind of machine.
The driver of `0968416b` drove both:

```sh
bin/bench --product CHECKOUT run steady quick --peers 27 --reads 4000 --warmup 70 --ramp 25 --seconds 30
```

To fit six runs into 16 minutes, this has 25 readers at 160 reads/s each, where `steady` has 75 at 80, and half the warm-up.
So do not compare it with the table above. Each version kept its store, which grew by 300,000 transactions a run.
Every run held 4,000 reads/s and 3,000 tx/s. No timed call failed, no answer was wrong, and every audit passed.

| Runs 1, 2, 3 | `8a3900f3` | `0968416b` | Do the ranges overlap? |
| --- | --- | --- | --- |
| Whole claim p50, ms | 0.80, 0.80, 0.76 | 0.75, 0.79, 0.75 | Yes |
| Whole claim p99 | 5.44, 5.63, 5.44 | 5.09, 5.31, 5.02 | No: lower |
| Datalog p50 | 2.8, 3.0, 2.8 | 2.8, 2.9, 2.8 | Yes |
| Datalog p99 | 11.1, 12.0, 11.1 | 10.9, 11.1, 10.3 | They touch |
| Commit p50 | 2.77, 2.62, 2.30 | 2.40, 2.56, 2.42 | Yes |
| Commit p99 | 11.71, 12.22, 10.82 | 9.09, 10.56, 10.05 | No: lower |
| Peer, µs a read | 1,087, 1,174, 1,112 | 966, 1,062, 1,014 | No: lower |
| Of that, in the call | 451, 456, 435 | 429, 444, 421 | Yes |
| Of that, compiling | 527, 611, 559 | 435, 516, 494 | No: lower |
| Relay, µs a read | 561, 559, 538 | 544, 543, 521 | Yes |
| Writer, µs a transaction | 479, 482, 479 | 471, 486, 479 | Yes |
| Standby, µs a transaction | 124, 136, 121 | 113, 137, 125 | Yes |
| Commits refused as overload in the warm-up | 5,583, 7,840, 18,520 | 8,678, 8,844, 3,440 | Yes |

The transactors' figures are their whole processes' time in `/proc`, over 25 of the timed seconds, divided by 75,000.

No gain is claimed. Most of the peers' difference is compiling, and a peer's total since its start was alike: 18.6, 18.2 and 17.1 s against 17.6, 18.1 and 16.9.
The gaps between the ranges of the p99s are 0.13 and 0.26 ms, which is less than either range's width.

## Why closed claims were not cold

**The store fits the relays' cache, and they load closed claims with the open ones.** A starting relay loads every family of each run
that reaches into the last 3 million transactions, until its cache is full. The whole past of `quick` is 0.9 million.
These are one relay's metrics in the six runs above:

| Guess | Seen | Verdict |
| --- | --- | --- |
| The counter is wrong | `segment_client_requests` rose by 1,006 to 1,329 in each run, warm-up included. The report's two decimals hid what fell in the timed part | No. It now prints three |
| Few reads are of closed claims | The flag reaches `Readers`, whose test shows that over 5% are. That makes about 5,800 a relay in a run | No, by reading |
| The relay holds them already | Before the first run's load it held 288,722 families in 0.54 GB, of a cache of about 10 GB. In a run, only 155 to 183 requests for entities waited for one trip to storage | Yes |

The store of 200 million facts was not examined. At ten times the bytes it fits too. It has 9 million transactions,
but one merged run that ends among the last 3 million brings in all of its families.

`--relay-cache` now sets the relays' `--cache`. In one `tiny` run each way, a relay that held all 15 MB went to storage for no entity, and with `8m` it went 158 times.

No scenario uses the flag yet, because the right size is not known. A relay loads the highest family numbers first,
so a small cache leaves out old open claims too, until they are written. At full size, 23 claims in 24 are closed and few of those fit.
Before timing cold claims, find the size at which `relay_entities_rounds_1` is near 5% of reads.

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

## Trying the harness on two cores

At `tiny`'s own rates, two cores of a crowded machine collapsed. One run with faults committed nothing, and a plain one had a median of 28 s.
Their drivers were not ready until 20 s or more after starting, and the load begins after 13. The cause was not traced further.
Both exited 0, since no answer was wrong. With no read answered, the costs of a read were nonsense, and one was negative.

With `--writes 30 --reads 100` and `-XX:TieredStopAtLevel=1`, no timed read failed and every audit passed. Those runs covered the faults `halve` and `kill`,
`--kill`, `--http`, and a run without `--apart`. At that load, `halve` had no effect that could be seen.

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
