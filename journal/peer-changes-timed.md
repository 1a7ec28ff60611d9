# Timing the peer's changes, beside 0.7.0

**With the same driver, 26ffe8127 reads no faster than 0.7.0, and a peer takes 1.08 to 1.24 times as long for a read.** Its pauses are shorter, it has about 70 MiB more resident, and its commits' p99 is a little lower.
Both versions hold the load on 7 cores once they have compiled. That is [the driver's doing](driver-apart.md), and no gain of Varve's.

## Method

dd91c872a and 26ffe8127 ran in turn, three times each, on an otherwise idle machine of 32 cores. Both had the driver of 26ffe8127. The load was 12,000 reads and 3,000 transactions a second, on 75 reading peers and 115 million facts, with a new seed.
dd91c872a made the store, and each version kept a copy, which was moved into place for its runs. [`turn.py`](experiments/driver-apart/turn.py) timed 80 s, and then held the peers to 7 of their 14 cores for 30 s, of which the last 20 count.

```sh
OLD/bin/bench run store --facts 115000000 --seed 90217 --dir STORE
mv STORE STORE-old; cp -a STORE-old STORE-new

sync; mv STORE-old STORE      # and likewise for the new, with NEW in place of OLD
NEW/journal/experiments/driver-apart/turn.py NEW/bin/bench OLD STORE 80 30 \
  --facts 115000000 --seed 90217 --warmup 130 --ramp 60 --out /dev/shm/results
mv STORE STORE-old
```

No read failed, no answer was wrong, and every audit passed. The host took under a twentieth of a core in the timed 80 s. **In the second run of 26ffe8127, 144 commits were refused as overloaded in the warm-up.** dd91c872a refused none, and it was not traced.

These runs are short. A peer had made 16,000 reads when the timing began, and 29,000 after the 80 s. The targets were set from runs of nine minutes.
Later commits are not in them. One of those, 3b59c3e92, is meant to end the compiling that comes when the cache is full.

## On 14 cores

Waits are in ms.

| | dd91c872a | 26ffe8127 | Target |
| --- | --- | --- | --- |
| Whole claim: median | 0.62, 0.62, 0.63 | 0.63, 0.72, 0.65 | |
| **p99** | **3.4, 3.1, 3.9** | **3.6, 4.3, 4.0** | 2.7: missed |
| p99.9 | 7.7, 6.5, 10.3 | 7.2, 13.0, 9.8 | 7: missed |
| Own write: p99 | 5.4, 4.8, 8.1 | 4.7, 6.6, 5.7 | |
| Datalog: p99 | 4.8, 5.1, 6.1 | 4.5, 6.7, 5.7 | |
| p99.9 | 10, 11, 22 | 10, 42, 39 | |
| History: p99 | 4.5, 4.8, 5.5 | 4.4, 6.1, 5.1 | |
| p99.9 | 14, 14, 23 | 14, 63, 58 | |
| Commit: median | 2.3, 2.4, 2.6 | 2.3, 2.8, 2.5 | |
| **p99** | **8.7, 8.8, 98** | **6.5, 8.6, 8.1** | 7: met in one run |
| p99.9 | 51, 18, 196 | 14, 104, 75 | 25: met in one run |
| The slowest | 93, 31, 232 | 76, 168, 148 | |
| **A peer's µs for a read** | **313, 306, 311** | **339, 380, 349** | 0.75 times: missed |
| Of that, in the call | 240, 240, 241 | 248, 281, 254 | |
| Of that, compiling | 45, 39, 41 | 64, 70, 68 | |
| Of that, collecting | 6, 5, 6 | 4, 4, 4 | |
| µs in a claim's call | 241, 242, 241 | 252, 285, 258 | |
| In a query's | 210, 215, 219 | 196, 223, 203 | |
| In a history's | 272, 246, 281 | 275, 322, 285 | |
| KB allocated for a read | 47, 47, 45 | 51, 51, 48 | |
| **Young pauses: mean** | **15.0, 13.5, 13.9** | **9.7, 10.6, 9.7** | 6: missed |
| The longest | 30, 25, 29 | 25, 26, 25 | |
| Their number, in 75 peers | 192, 178, 176 | 205, 193, 196 | |
| Full collections | None | None | Too short to tell |
| **Most resident, MiB** | **449, 446, 461** | **535, 521, 518** | 540: met |
| A peer's compiling since its start, s | 5.7, 5.5, 5.8 | 6.0, 6.5, 6.1 | |
| The driver's own µs | 112, 114, 113 | 111, 123, 112 | |
| A relay's µs | 215, 213, 217 | 196, 223, 212 | |
| Cores that the peers' processes used | 5.1, 5.0, 5.1 | 5.4, 6.0, 5.5 | |

In the second run of 26ffe8127 the driver's own time rose by a tenth too, so the machine was probably slower then. The other two pairs give 1.08 and 1.12 times.

| % of the slowest 1% of claims that mostly waited | dd91c872a | 26ffe8127 |
| --- | --- | --- |
| For a core | 56, 69, 63 | 65, 47, 57 |
| For a reply | 34, 22, 26 | 16, 32, 25 |
| For the collector | 10, 8, 9 | 4, 5, 5 |
| **For their own computing** | **0, 1, 2** | **14, 16, 13** |

| p99 of each 10 s | Whole claims | Commits |
| --- | --- | --- |
| dd91c872a, first | 4.0, 3.9, 3.3, 2.8, 2.5, 3.0, 3.7, 2.9 | 8.2, 11.8, 8.8, 6.3, 8.8, 10.6, 8.5, 8.6 |
| Second | 3.5, 2.6, 2.6, 2.7, 2.6, 3.5, 3.9, 2.7 | 8.3, 7.3, 8.4, 8.6, 11.1, 7.9, 9.5, 9.7 |
| Third | 4.8, 4.3, 4.3, 3.7, 4.2, 3.4, 3.1, 2.8 | 191, 33, 28, 32, 111, 7.6, 8.5, 7.0 |
| 26ffe8127, first | 4.0, 2.4, 2.5, 3.4, 4.1, 3.7, 3.9, 3.5 | 7.4, 7.3, 6.8, 6.1, 6.1, 7.6, 4.8, 6.3 |
| Second | 5.9, 2.9, 3.1, 4.4, 4.2, 4.8, 4.6, 4.3 | 8.6, 7.7, 7.0, 8.2, 7.8, 88, 9.1, 8.3 |
| Third | 3.7, 4.2, 4.3, 4.3, 3.6, 4.0, 4.0, 3.6 | 8.9, 55, 8.2, 8.2, 6.3, 7.0, 8.2, 6.6 |

The commits' worst windows came with a slow sync. A member of the log took 97 ms for one at second 54 of the second new run, and 103 at second 17 of the third. In the third old run one took 107 ms. What held the one disk was not traced.

## Then on 7 cores

| | dd91c872a | 26ffe8127 | Target |
| --- | --- | --- | --- |
| Reads refused | None | None | None |
| Whole claim: median | 0.65, 0.64, 0.59 | 0.64, 0.74, 0.65 | |
| **p99** | **4.0, 4.1, 3.0** | **4.9, 5.5, 5.3** | 10 |
| p99.9 | 10.7, 9.5, 6.1 | 15.8, 14.4, 15.8 | |
| Commit: p99 | 9.0, 9.9, 6.9 | 9.5, 9.0, 7.4 | |
| A peer's µs for a read | 289, 294, 271 | 297, 328, 322 | |
| Of that, compiling | 29, 35, 30 | 37, 38, 55 | |

**This is easier than the target's case,** in which the peers start on 7 cores. These had compiled for over three minutes on 14. A start on 7 was not run.

## Peers with 160,000 reads

Longer runs did not fit on the idle machine. So two reading peers made 800 reads a second each for 200 s, on 20 million facts and four cores of a crowded machine, in turn. Pauses there are by the clock, and err high.

```sh
bin/bench --product CHECKOUT run full quick --peers 3 --writers 1 --relays 2 --seed 4171 \
  --writes 100 --reads 1600 --warmup 20 --ramp 20 --seconds 200
```

| | dd91c872a | 26ffe8127 |
| --- | --- | --- |
| Failed reads, of 320,000 | 11,982, 2,880, 0 | 4,817, 0, 0 |
| Full collections | None | None |
| Young pauses: mean, ms | 92, 52, 15 | 57, 8.9, 12 |
| A peer's µs for a read | 192, 171, 170 | 201, 165, 179 |
| Of that, collecting | 6, 5, 5 | 2, 2, 2 |
| Most resident, MiB | 548, 542, 552 | 507, 496, 500 |

The first three runs, which are those with failed reads, came while other work filled the machine. No answer was wrong, and every audit passed.
**Neither version made a full collection, so these runs do not show that the new cache ends them.** They do show that 0.7.0's resident memory goes on rising, past the new version's.

## What stands in the way

1. **The call, at about 250 µs.** It is three quarters of a peer's time, and did not fall. At 800 reads a second the same call takes 140 to 150, on a smaller store, so much of it is probably cold caches and wake-ups.
2. **Compiling,** which rose by 20 to 30 µs a read. Most of the slowest claims still wait for a core.
3. **Claims that compute for milliseconds.** They are a seventh of the slowest in the new version, and next to none in the old. The cause was not traced. The cache's slabs are being filled in these seconds.
4. **Syncs of 100 ms** on a disk that all nodes share.

The yardstick and embedded claims in `bin/rivals` were not timed on the idle machine.
