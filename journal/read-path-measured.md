# The new read path, measured

[Shedding and hedging](overload.md), [packed families](packed-families.md) and [queries in the relay](queries-in-relays.md) each have an entry with their own figures, mostly from crowded cores.
This one times them together on an otherwise idle 32-core AMD EPYC virtual machine. The two builds ran in turn, three times each, and each with its own driver.
Every run had 3,000 tx/s. No answer was wrong, and every audit passed.

The store is `quick`: 20 million facts and 50,000 open claims. It fits the relays, so **these figures say nothing of cold claims.**

## 75 peers at 9,000 reads a second

```sh
bin/bench run full quick --reads 9000 --warmup 100 --ramp 55 --seconds 30
```

| Runs 1, 2, 3 | Before, `0c157f71` | After, `d0ee893b` |
| --- | --- | --- |
| Whole claim p50, ms | 512, 17.0, 8.3 | 1.0, 0.94, 0.97 |
| Whole claim p99 | 19,005, 3,424, 121 | 10.8, 9.4, 9.9 |
| Datalog p99 | 19,137, 3,637, 174 | 11.0, 9.9, 10.4 |
| Commit p99 | 25.1, 27.4, 14.1 | 13.7, 11.6, 12.5 |
| Commits refused in the warm-up | 4,263, 1,622, 3,892 | None |
| Peers' cores, of 14 | 13.9, 13.7, 14.0 | 9.2, 8.3, 8.6 |
| Peer, µs a read | 1,271, 1,382, 1,423 | 921, 812, 858 |
| Of that, in the call | 686, 763, 644 | 365, 356, 369 |
| Of that, compiling | 428, 436, 656 | 440, 353, 386 |
| µs in a claim's call; in Datalog's | 500, 527, 445; 2,544, 2,452, 2,043 | 369, 362, 376; 319, 302, 302 |
| Calls a read | 1.13, 1.15, 1.14 | 0.86, 0.86, 0.87 |
| KB received a read | 7.9, 8.5, 8.9 | 4.3, 4.4, 4.8 |
| Relay, µs a read | 333, 357, 349 | 347, 320, 339 |
| Cores that the host took | 1.0, 2.8, 0.1 | 0.5, 0.3, 0.2 |

The old peers filled their cores and were still working off the warm-up's backlog, so their waits show a collapse and not a ratio. Their compilers were starved too.

**Two aims are missed by far.** A relay was to serve four times the reads, and serves the same: what claims saved, totals and histories now spend.
A peer was to take a third of the time, and takes about 60%. Compiling is still its largest part, although the query engine is no longer loaded.

## 40 peers at 5,000 reads a second, and then 30,000

```sh
bin/bench run overload quick --peers 42 --cores peers=10 --reads 5000 --warmup 75 --ramp 35 --seconds 50
```

| Runs 1, 2, 3 | Before, `0c157f71` | After, `a7f63b9b` |
| --- | --- | --- |
| Whole claim p99 before the overload, ms | 35.3, 8.3, 8.0 | 5.2, 8.7, 5.8 |
| Datalog p50 | 7.1, 3.9, 3.6 | 1.2, 1.3, 1.4 |
| Peer, µs a read | 2,052, 1,730, 1,652 | 786, 821, 917 |
| µs in a claim's call | 305, 293, 274 | 330, 360, 352 |
| A peer's compiling by second 85, s | 14.4, 14.3, 14.1 | 9.3, 9.3, 9.5 |
| Relay, µs a read | 455, 470, 480 | 434, 602, 478 |
| Answered a second in the overload | 15,396, 14,666, 15,357 | 22,714, 24,526, 20,259 |
| Of those, within 50 ms | 579, 447, 606 | 607, 1,987, 704 |
| Failed | 191,086, 210,154, 187,747 | 24,006, 11,352, 75,074 |
| Normal after, s | 9, 9, 9 | 7, 5, 8 |

With cores to spare for the old compilers, compiling has fallen by a third. **A claim's own call is a fifth dearer.** It now unpacks, and takes a turn, but the cause was not traced.

**The aim for overload is missed:** few answers were prompt. Both drivers still had 32 threads, so the queue formed in them, where a peer cannot see it.
The scenario now has 256, and has not been run that way on 32 cores.

## 75 peers at 12,000 reads a second, and then cold relays

That is these peers' whole share of the full load. Both builds have the new path. The later one keeps lists' values, and divides the loading between relays.

```sh
bin/bench run full quick --warmup 110 --ramp 55 --seconds 65 --fault relays:wipe:30:0
```

| Runs 1, 2, 3 | `d0ee893b` | `c24bc84c` |
| --- | --- | --- |
| Whole claim p99 before the fault, ms | 158, 6,226, 32.0 | 50.7, 58.4, 22.5 |
| Reads that failed in those 30 s | 5, 18, 10 | 17, 144, 3 |
| Peers' cores, of 14 | 13.6, 14.0, 12.8 | 14.0, 14.0, 9.0 |
| Peer, µs a read | 1,032, 1,034, 966 | 1,060, 1,067, 654 |
| Of that, compiling | 525, 418, 498 | 590, 601, 216 |
| Relay, µs a read | 301, 331, 302 | 271, 261, 281 |
| Answered a second once all relays were wiped | 1,227, 2,201, 1,372 | 2,693, 3,859, 2,350 |
| Failed | 186,657, 131,872, 139,109 | 99,299, 47,459, 128,128 |

**One machine does not hold this load within 5 ms,** so no cluster was tried. Two minutes after their start, compiling still filled the peers' cores in five runs of six.
A longer warm-up was not tried. In no run were the relays warm within the 35 s that were left, so C157 stays open.

## Small changes to the transport

| Change | Its own gain |
| --- | --- |
| A calling thread times its own wait. A timer used to look at every wait 40 to 125 times a second | None that showed. [`CallCost`](experiments/timed-waits/CallCost.java), in turn on crowded cores, gave 390, 365 and 358 µs a call before, and 373, 448 and 363 after. It stays because it deletes the timer |
| A relay has a network thread for each core, where it had at most four | Not timed. It matters only to a relay with over two cores, and those of one machine have two |
| One fetch at a time asks for the news, where three did | Not timed |

The guess was that the timer cost 30 µs a read. In that program, the other threads took about 50 µs a call with or without it.

## The simulation

Seeds 1 to 2,000 broke no invariant at `1012f7b3`. The full 10,000 were not run.

## After the thin peer, the news and the relay's disk

[The manual's run on one machine](../docs/reference/performance.md#on-one-machine) had 12,000 reads a second and 500,000 open claims. It took turns with `48d812ae`, each with its own driver.

| Runs 1, 2, 3 | `48d812ae` | `0eddef55` |
| --- | --- | --- |
| Whole claim p50, ms | 2.51, 0.89, 0.93 | 0.86, 0.84, 0.83 |
| Whole claim p99 | 59.7, 10.2, 10.9 | 10.9, 8.3, 7.3 |
| Own write p99 | 90.6, 24.2, 24.8 | 15.6, 12.5, 11.9 |
| Commit p99 | 17.5, 12.7, 12.5 | 39.2, 13.9, 16.5 |
| Commit p99.9 | 42, 19, 20 | 93, 22, 73 |
| Peer, µs a read | 999, 654, 646 | 537, 507, 486 |
| Of that, in the call | 358, 342, 344 | 301, 299, 295 |
| A peer's compiling since its start, s | 14.5, 13.0, 13.8 | 10.8, 10.5, 9.7 |
| Calls a read | 0.85 | 0.75 |
| Relay, µs a read | 331, 268, 289 | 286, 257, 271 |
| Relays' calls to storage for 1,000 reads | 2, 2, 5 | 10, 10, 14 |

A peer is about a quarter cheaper. The relay's gain is within the noise. **Commits have a longer tail,** and relays call storage more.
Neither was traced. Here relays copy segments to the same disk as the log is synced on, which may explain both. The commits' tail was [later traced](slowest-requests.md) to the relays' saves.
