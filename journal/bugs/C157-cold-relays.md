# C157: cold relays stayed cold under load

**Cause.** A relay kept nothing across a start, and each one read every open claim from the runs. Meanwhile each read was a miss, and misses took the cores that loading needed.

**Fix.** A relay [starts from its own file or from another relay](../relay-restart.md). With neither, it loads a third faster, and relays divide that work.
Meanwhile it gives calls [an eighth of its time](../cold-and-overloaded-relays.md), and refuses the rest.

**Cost.** A relay has a data directory, which holds facts. It writes up to 8 KiB there for each transaction. It answers nobody while it restores.

**Not shown.** `testing/checks/cold_relays.py` wipes every relay under load, and needs 32 cores. It has not been run since, so it keeps its mark.

## Timed beside 0.5.0

`bin/bench run cold-relays --facts 115000000 --warmup 70 --ramp 30` alternated three times on an idle machine of 32 cores. That shortens the store and the warm-up. The script itself was not run.

| Each run | e433ccbf | 0e6b4f17 |
| --- | --- | --- |
| Warm after, s | 112, 103, 100 | 86, 91, 95 |
| Normal after, s | 161, 150, 131 | 161, 150, 148 |
| Reads that failed in the next 190 s, % | 40, 38, 31 | 4.6, 5.0, 3.8 |
| Reads a second that were answered within 50 ms | 2,436, 2,689, 2,892 | 2,244, 2,216, 2,311 |
| A whole claim's median, s | 44, 23, 0.03 | 12, 13, 11 |
| The slowest commit to every peer, s | Over 60, over 60, 40 | 55, 48, 42 |

No commit failed and no answer was wrong. Far fewer reads fail, but 17% fewer are prompt. By reading, that is because refused reads now go to storage and hold their callers' threads. It stays open.

A loading relay now [makes calls wait](../cold-relays-at-full-load.md), and refuses none.

## Keeping what a miss has fetched

[A trial](../experiments/cold-relays/keep-misses.patch) put each missed family in the store while the relay loaded, so that the most wanted came first. One relay of two cores was wiped under 1,500 reads a second, on 20 million facts.
Each row is one run, on a machine whose load was about 80.

| | Loading took | Failed reads |
| --- | --- | --- |
| As it is | 16 s | 3,658 |
| With the trial | 21 s | 10,080 |

With no reads, loading took 8 s. Nearly all failures were `overloaded`, though no peer logged that it had begun to refuse. By their number they are the driver's own, which gives up on a read that is 4,096 behind.
The trial was not kept. A missed family already stays in the heap's cache, so packing it again only takes cores from loading. The bug stays open.
