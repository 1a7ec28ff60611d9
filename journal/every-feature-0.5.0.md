# What the new read path costs other features

The aim was that nothing else gets slower by over a tenth. **Totals, large timelines and small diffs miss it.** Most other features are level or faster.

## Method

`0c157f71`, from before the new read path, and `862309bf` ran alternately, three times each, on a 32-core AMD EPYC virtual machine.
Each run made four clusters side by side, on eight cores each, with `-XX:MaxRAM=32g`:

```sh
taskset -c 0-7 bin/bench wide --claims 30000 --ways java    # and with 120000, and with http
```

The command line was not timed. No answer was wrong, and no call was refused. The host was disturbed in the first pair, when the cores waited 231 s for it
under the old version and 136 s under the new, against at most 3 s later. That favours the new one. A time limit also cut off the last step, a restore, in one of the old version's first four clusters.

## Results

[Every figure](experiments/wide/runs.txt) is kept. There are 174 cells, and the geometric mean of their ratios of medians is 0.93. By over a tenth, 80 are faster and 37 slower.
A cell can vary twofold between runs, so **three runs cannot show a change of a tenth**. In every pair, 26 cells were faster by that much, and these 12 slower:

| Feature | Input | Way and claims | Old, ms | New, ms | Ratio |
| --- | --- | --- | --- | --- | --- |
| Totals | Small | Java, 30,000 | 0.57, 0.51, 0.59 | 4.1, 1.8, 2.6 | 4.6 |
| | Large, first call | Java, 30,000 | 120, 32, 41 | 260, 150, 230 | 5.6 |
| | | Java, 120,000 | 270, 130, 170 | 440, 300, 380 | 2.2 |
| | | HTTP, 30,000 | 50, 42, 83 | 180, 200, 170 | 3.6 |
| | | HTTP, 120,000 | 310, 190, 230 | 470, 400, 370 | 1.7 |
| | Large, median of three | Java, 30,000 | 64, 19, 36 | 110, 46, 88 | 2.4 |
| | | Java, 120,000 | 170, 100, 99 | 240, 150, 150 | 1.5 |
| | | HTTP, 30,000 | 44, 42, 52 | 95, 71, 63 | 1.6 |
| Timeline | Large, first call | Java, 30,000 | 210, 93, 110 | 440, 310, 340 | 3.1 |
| | Large, median of three | Java, 30,000 | 150, 64, 63 | 190, 91, 120 | 1.9 |
| Diff | Small | Java, 30,000 | 0.64, 0.68, 0.72 | 2.1, 0.90, 0.98 | 1.4 |
| With | Large, first call | Java, 120,000 | 100, 77, 92 | 140, 97, 170 | 1.5 |

The pull of the giant claim probably misses too. Seven of its eight cells were slower by over a tenth in both quiet pairs, with ratios of 1.1 to 1.8. Neither it nor `with` was profiled.

| At 120,000 claims, in the cluster for Java | Old | New |
| --- | --- | --- |
| Import, s | 20.6, 12.0, 13.7 | 16.5, 13.6, 14.3 |
| Verify, s | 7.5, 5.5, 6.0 | 5.3, 4.9, 4.9 |
| Backup, s | 4.4, 4.1, 4.9 | 4.5, 4.7, 4.4 |
| Restore, s | 7.8, 7.3, 8.4 | 8.0, 7.5, 8.3 |
| A contended swap, ms | 6.3, 4.8, 5.0 | 3.8, 4.0, 3.8 |
| A read's p99 beside a sweep, ms | 5.2, 2.2, 3.6 | 0.81, 1.3, 0.58 |

## Why

[Repeats.java](experiments/wide/Repeats.java) makes the same calls many more times. These findings are from single runs of it on two full cores, so only the proportions count.

**A large query waits while a relay tries it and declines.** The relay is offered the 1st, 2nd, 4th, 8th and 16th call, and so on, and the benchmark times the first three.
For the totals those five offers took 66, 135, 78, 142 and 37 ms, in calls of 345, 279, 211, 327 and 124 ms. For the timeline they took 48 to 147 ms.

**The peer's code is colder.** The small calls that come first used to compile it, and now compile the relay's. That is the likely rest of a first call's time.

**A small query costs a call**, even when the peer has just scanned the same data. [That was chosen](queries-in-relays.md#the-design), to keep the engine out of most peers.

**A diff fetches its transactions' stamps**, which is a third of its profile. The timeline before it used to leave them in the peer's cache.

## Not mended

| Remedy | Why not |
| --- | --- |
| Remember declined arguments, or back off faster | It would flatter the median of three, and leave the first call as it is. Not built |
| Decline by the planner's estimate | This is the real remedy. An estimate that is too high would send worklists back to the peers, so it needs the main benchmark. Not built |
| Start in the peer too, after a few ms | It doubles the work just when relays are slow. Not built |
