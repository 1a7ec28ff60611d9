# Taking the driver's work off the timed path

A driver is one JVM with a peer in it, so whatever the driver does is charged to the peer. Its drawing and checking were a third of that JVM's compiling, and [one branch in it](second-34.md) doubled the p99 at second 34.
**Answers are now checked after the run, and the drawing is compiled early. That alone takes a claim's p99 from 5.3 ms to 3.4, and a peer's time from 466 µs to 346. None of it is a gain of Varve's.**
So figures of this driver cannot be set beside those of earlier pages.

## The design

| Part | Before | Now |
| --- | --- | --- |
| Checking | In the driver, after each answer | The driver writes the answer to a `Transcript`. `Marking` gives it to the same checkers once the driver has ended, in the process that reports |
| Drawing reads and making up transactions | Compiled when it had run often enough, and again after each new branch | A `Rehearsal` draws from all over the plan early in the warm-up, and sends nothing. It calls no code of the peer |
| The driver's meter | Every driver read its threads' times at the same moment, every 10 s | Their moments are spread over half a second |
| The end | 2,000 threads ended during the last reads | They stay for half a second |
| The drivers' files | On the log's disk | `--out` can put them in memory |

An answer that is to be retold is written whole. Of another claim only the version is kept, and of another history only its transactions, which is all that the checker looked at. Lists are always kept whole.

A wait still runs from the moment that a read was due to its built result. `ReadsTest` plays one plan, and finds the 1,317 requests and 1,985 statements for the audit that the old driver gave. It also plants wrong values, versions, bases, histories, rows and own writes.

What it costs: a report during a run shows no wrong answer yet. A driver that is killed loses up to a second of answers unchecked, and only the audit checks the rest.

### Options that were not built

| Option | Why not |
| --- | --- |
| Check on another thread, pinned to other cores | The checkers' code and garbage would stay in the peer's JVM |
| A process that checks while the run goes on | On many machines it would share the peers' cores. If it fell behind, it would hold up the drivers |
| Keep only a hash of a retold answer | The file would be smaller, but a wrong answer could not be shown, and the comparison would be written twice |
| Draw all reads before the run | A read's claim and date depend on the newest transaction that the peer has shown. The hottest claim closes in seconds, and in an outage of writes such reads would ask for the future. So reads are still drawn a tenth of a second ahead |
| [A patch with no branch](experiments/second-34/no-branch.patch) | It mends one branch. A rehearsal takes them all |

## The driver's effect

Both drivers ran Varve at 5d5208670 in turn, three times each, on an otherwise idle machine of 32 cores. The host took under a tenth of a core in the timed 40 s. No read failed, no answer was wrong, and every audit passed.
[`turn.py`](experiments/driver-apart/turn.py) times 40 s, and then holds the peers to 7 of their 14 cores for 30 s, of which the last 20 count. Only the new driver had `--out`.

```sh
bin/bench run store --facts 115000000 --seed 4171 --dir STORE
turn.py bin/bench . STORE 40 30 --facts 115000000 --seed 4171 --warmup 130 --ramp 60 --out /dev/shm/results
```

| On 14 cores | The old driver | The new |
| --- | --- | --- |
| Whole claim: median, ms | 0.64, 0.66, 0.66 | 0.63, 0.61, 0.65 |
| **p99** | **6.3, 5.3, 4.3** | **3.2, 3.4, 3.8** |
| p99.9 | 16.6, 16.0, 9.9 | 6.5, 7.2, 9.6 |
| p99 of seconds 30 to 40 | 8.9, 9.7, 5.2 | 3.9, 4.0, 4.2 |
| Commit: p99 | 8.3, 25.7, 8.0 | 8.0, 12.0, 11.6 |
| p99.9 | 29, 158, 18 | 25, 111, 119 |
| **A peer's µs for a read** | **459, 466, 486** | **346, 345, 375** |
| Of that, in the call | 237, 247, 251 | 244, 237, 256 |
| Of that, compiling | 196, 192, 206 | 75, 81, 91 |
| The driver's own µs | 108, 110, 110 | 94, 91, 97 |
| Of that, checking or recording | 30, 30, 30 | 21, 19, 21 |
| Cores that the peers' processes used | 6.8, 6.9, 7.2 | 5.3, 5.3, 5.7 |
| A peer's compiling since its start, s | 10.2, 9.5, 8.9 | 6.8, 6.8, 6.6 |
| Most resident, MiB | 520, 517, 532 | 511, 503, 514 |

| Then on 7 cores | The old driver | The new |
| --- | --- | --- |
| Claims refused | None | None |
| Whole claim: median | 1.5, 9.3, 6.1 | 7.0, 0.74, 1.0 |
| p99 | 23, 201, 108 | 128, 13, 20 |
| A peer's µs for compiling | 205, 200, 229 | 197, 141, 164 |

**The whole gain is in compiling.** The call itself is unchanged, and commits gained nothing. The parts of the change were not timed one by one.

## What is left

**A wrong guess** was that checking was most of the driver's own threads' time. It was 30 µs of 110, and writing an answer down still takes 20 with the clocks that time it, since that code runs too seldom to stay in the processor's caches.
In a profile of one driver, drawing was 4 µs a read. Most of the rest that could be placed was sleeping and waking for each read, and the sockets that pass own writes round. Those are the load.

## A second step: only the quick compiler

On 7 cores, compiling rose again to about two cores, at a peer's 24,000th to 28,000th read. Much of that is probably Varve's, since the peer's cache fills about then.
But three drivers' logs of compilations, on a crowded machine, showed that the rehearsal had left some of the driver's own. `Reads.draw` took 0.9 s at a peer's 15,000th read, and `Crew.next` and `Anatomy.read` 0.2 s each.
Such code cannot be rehearsed, since it calls the peer or waits for the clock. The driver's methods took 0.4, 0.4 and 1.6 s of the optimizing compiler in those 89 s.

So `bin/driver.directives` keeps the driver's own classes from that compiler. The classes that call the peer are exempt, and the peer, the generator and the JDK are compiled as ever. The JDK's sockets for own writes are still optimized late.
A log showed the rule at work. **Its gain was not timed by itself,** and the tables above are from before it.

The drivers' files are also [synced one at a time](commit-wake-ups.md#what-the-kernel-writes-back), and [the yardstick's writes](yardstick-writes.md) have their own page.
