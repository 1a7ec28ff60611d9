# Timing the short path

The [short path](short-path.md), the [walker](one-walker.md), the [new calls](one-rule-for-a-slow-source.md), the [relay's loops](relay-loops.md) and the [writer's changes](commit-tail.md) each give their own gains, from a crowded machine.
This page has them together, on an idle virtual machine of 32 AMD EPYC cores. Two commits ran in turn, three times each, and each table is from another machine.

```sh
bin/bench run store --facts 115000000 --seed 77
bin/bench run full --facts 115000000 --seed 77 --warmup 130 --ramp 60 --seconds 40
```

No read failed, no answer was wrong, and every audit passed. Each commit used its own driver. The newer one also samples the scheduler for one claim in eight, and has the same load and flags.

## First step: the path is replaced

12cfd13c has the new wire, walker, calls and claim loops, and no hashes or shared file.

| | 0.6.0 | 12cfd13c |
| --- | --- | --- |
| Whole claim, median, ms | 1.09, 1.01, 0.97 | 0.74, 0.72, 0.76 |
| **p99** | **18.2, 14.1, 13.1** | **8.0, 5.4, 6.8** |
| p99.9 | 64, 43, 34 | 25, 17, 20 |
| Own write, p99 | 23.9, 18.2, 18.4 | 9.5, 7.9, 10.1 |
| Datalog, p99 | 22.8, 17.0, 15.6 | 10.1, 6.9, 8.5 |
| History, p99 | 24.8, 18.2, 16.3 | 10.2, 6.3, 8.1 |
| Commit, median | 2.9, 3.4, 3.2 | 2.5, 2.5, 2.9 |
| Commit, p99 | 14.8, 42.8, 26.1 | 12.3, 12.1, 16.2 |
| A peer's µs for a read | 704, 653, 615 | 603, 577, 594 |
| Of that, compiling | 304, 267, 246 | 288, 262, 275 |
| A relay's | 323, 282, 303 | 234, 219, 260 |

**A wrong guess.** Fewer classes were to mean less compiling, and it did not fall at all. The timed seconds are those in which a peer makes its 16,000th to 22,000th read, and that is when every method that runs once a read reaches the optimizing compiler.
It compiles a chain of short methods once for each link, with all that lies below. [That count proved wrong](second-34.md#the-cause) too.

## Second step: fewer units of compilation

The second column is bacecfdf with the peer's changes from 261beed8 to 4490302f. It has barriers between the stages of a pull, a smaller cache, short time slices for the relay's claim loops, and the writer's changes.

| | 12cfd13c | With those |
| --- | --- | --- |
| Whole claim, median, ms | 0.96, 0.75, 0.82 | 0.72, 0.63, 0.69 |
| **p99** | **10.6, 6.1, 7.4** | **6.1, 4.1, 5.4** |
| p99.9 | 50, 18, 21 | 15, 10, 17 |
| Own write, p99 | 22.0, 8.6, 12.4 | 7.2, 5.2, 7.7 |
| Datalog, p99 | 12.9, 7.4, 9.5 | 9.3, 5.6, 7.7 |
| History, p99 | 12.4, 7.3, 9.3 | 9.4, 5.4, 7.4 |
| Commit, median | 3.7, 2.6, 3.2 | 2.7, 2.3, 2.7 |
| Commit, p99 | 26.2, 11.3, 51.5 | 9.7, 8.3, 11.3 |
| A peer's µs for a read | 687, 626, 632 | 487, 434, 480 |
| Of that, compiling | 315, 301, 296 | 179, 155, 183 |
| A relay's | 278, 223, 263 | 240, 206, 242 |
| Cores of storage; of transactors | 1.6; 1.9 | 1.2; 1.3 |
| A peer's resident memory, MiB | 542, 541, 542 | 459, 468, 457 |

## Together, beside 0.6.0

This machine was quicker than the other two, for both versions.

| | 0.6.0 | 052a0357 |
| --- | --- | --- |
| Whole claim, median, ms | 0.87, 0.81, 0.86 | 0.62, 0.59, 0.62 |
| **p99** | **11.7, 7.0, 8.6** | **4.5, 4.3, 4.8** |
| p99.9 | 45, 20, 23 | 11, 10, 17 |
| Own write, p99 | 18.8, 9.5, 13.6 | 5.9, 5.3, 6.7 |
| Datalog, p99 | 13.8, 8.4, 9.7 | 6.1, 5.7, 7.0 |
| History, p99 | 14.6, 8.7, 10.4 | 6.0, 5.7, 7.4 |
| Commit, median | 2.6, 2.4, 3.0 | 2.3, 2.2, 2.4 |
| Commit, p99 | 32.5, 11.2, 41.0 | 8.1, 7.6, 10.3 |
| A peer's µs for a read | 565, 534, 551 | 427, 402, 437 |
| Of that, compiling | 218, 206, 208 | 156, 146, 169 |
| A relay's | 281, 248, 289 | 209, 195, 226 |

In each run of 052a0357, the p99 of 2 s windows about doubled at second 34.

## The release, beside 0.6.0

The manual has these figures. cf5bf4b6 adds denser layers, the relay's stamps, the new rule of overload and [the peer's smaller units](second-34.md). The driver's drawing and checking are unchanged.

| | 0.6.0 | cf5bf4b6 |
| --- | --- | --- |
| Whole claim, median, ms | 1.18, 0.81, 1.16 | 0.64, 0.64, 0.63 |
| **p99** | **16.5, 6.7, 27.4** | **4.3, 4.1, 4.7** |
| p99.9 | 56, 19, 78 | 10.3, 9.9, 12.6 |
| p99 of seconds 34 and 35 | 14.9, 8.1, 26.5 | 6.3, 4.5, 10.4 |
| p99 of the last two seconds | 25.9, 12.7, 42.5 | 8.8, 7.5, 10.7 |
| Own write, p99 | 21.1, 9.3, 45.3 | 5.8, 5.4, 6.3 |
| Datalog, p99 | 18.9, 8.1, 26.6 | 6.3, 5.3, 7.3 |
| History, p99 | 20.1, 8.4, 29.1 | 6.1, 4.9, 7.4 |
| Commit, median | 6.6, 2.4, 4.4 | 2.4, 2.4, 2.5 |
| Commit, p99 | 35.3, 10.4, 174 | 8.6, 9.3, 8.4 |
| A peer's µs for a read | 718, 548, 735 | 440, 425, 408 |
| Of that, in the call | 343, 287, 353 | 243, 241, 234 |
| Of that, compiling | 326, 219, 330 | 167, 154, 145 |
| A relay's | 298, 249, 317 | 215, 205, 238 |
| KB a read | 4.2, 4.1, 4.3 | 3.7, 3.6, 3.7 |
| A peer's resident memory, MiB | 547, 549, 547 | 436, 440, 442 |
| First answer with all starting at once, median s | 27, 21, 25 | 17, 17, 19 |
| Cores that the host took | 1.5, 0.0, 0.3 | 0.0, 0.1, 0.0 |

**The p99 is under 5 ms in all three runs, with little slack, and 3 ms is missed.** The host disturbed the first and third runs of 0.6.0, so the second pair is the fair one. There a peer takes 0.78 of the time, against a target of half, and a relay 0.82, against 0.6.
These waits and a peer's time are level with those of 052a0357 above, on another machine. So the later changes show no gain in them. The last two seconds are the worst of each run, for a cause that is not traced.

## What stands in the way

- **The slowest hundredth waits for a core.** That was the main wait of 78, 83 and 82% of them. A reply was for 10 to 16%, and the collector for 6%. The peers' 14 cores are only half busy, but compilers take them in long bursts.
- **Much of that compiling is the driver's,** which draws the load and checks answers in the same JVM. In one run on the crowded machine, a plain application compiled 38 µs a read where drivers compiled 189. The driver's drawing and checking were left as they are.
- **The last ten seconds are the worst.** In the second step, the p99s of the first three windows were 3.5 to 5.4 ms, and those of the last 9.9, 4.5 and 9.2. [The cause](second-34.md) is in the driver.
