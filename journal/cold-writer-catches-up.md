# A cold writer catches up

## The problem

With both transactors wiped under 3,000 tx/s, [commits took 47 s to reach the full rate](cold-starts-timed.md), and the backlog was never cleared.

## What it was

The two transactors' three cores were full, also with no added delay. So the cause was not the round trip or the number of fetches in flight. With the delay, its proxy's core was a quarter busy.
These shares are from seconds 24 to 36 of one run of the old code, on a crowded machine at 1,500 tx/s:

| Work | Cores |
| --- | --- |
| The standby: its warm-up, following and compiling | 0.8 |
| The writer's compilers | 0.4 |
| The writer's collector | 0.15 |
| The writer's requests, refusals and warm-up | 1.6 |

A write took 2.6 look-ups, 1.8 loads of a family and one message to storage. For each one saved, six were decoded, planned, checked against the filters and refused, and came again.

## The result

```sh
bin/bench run cold-writer --facts 115000000 --peers 12 --round-trip 2
```

These ran in this order on one store, on an idle 32-core machine. Old is 77e4b32b and new is f2873c6e. There was time for **two runs of each, not three**.
The wide run adds `--cores peers=4,relays=3,transactors=16`, which is the manual's eight cores for each. The old code was not run that way.

| | Resumed | Full rate | Caught up | Failed first tries of 210,000 | Worst 10 s after 30 s, tx/s |
| --- | --- | --- | --- | --- | --- |
| New | 4.4 s | 13.9 s | 28.9 s | 8,378 | 2,998 |
| Old | 5.5 s | 37.4 s | Never | 134,976 | 725 |
| New | 5.0 s | 15.5 s | 26.6 s | 8,403 | 2,999 |
| New, wide | 3.2 s | 3.5 s | 7.0 s | 0 | 2,999 |
| Old | 7.7 s | Never | Never | 153,738 | 389 |

`cold_writer.py` asks for 2,850 in the last column. Every audit passed, and no answer was wrong. The host took some processor time from the last two runs.
Most of the new code's failures were unknown outcomes. It also stopped once to three times more, for 0.1 to 0.2 s where the length was kept.
On three cores no run had both transactors warm within its 60 s. In the wide run they were after 39 s.

## What each change gains

Each row is one run on seven cores of a crowded machine, at 1,500 tx/s with no added delay. Its speed changed about twofold from run to run, so **the counts are evidence and the rates are not**.
The rate is that of seconds 24 to 36. Changes were added in this order. The four marked * came in one run, and the first three of them each move a count of their own. The counts in brackets are `ColdWriterTest`'s, with all changes off.

| Change | Its own gain | tx/s |
| --- | --- | --- |
| None | | 590 |
| A standby's warm-up waits for a busy cold writer | Its cores were not recorded in this run. In the next they were 0.26, from 0.77 | 1,235 |
| The writer's warm-up waits while fetches queue | None could be seen | 726 |
| * A component is looked for after its owner is loaded | Look-ups for a write: 2.6 to 1.7 (103 to 35) | |
| * An entity that is only referred to is loaded at second sight | Loads for a write: 1.8 to 0.9 | |
| * A shared fetch counts an entity once, not each attribute | Messages for each look-up or load: 0.21 to 0.12 | |
| * New values are not checked once a request is known to need storage | Not separated | 2,579 |
| An overloaded cold writer keeps 3 s of queue, not 0.2 s | Refusals in 36 s: 55,700 to 8,100 | 1,784 |
| A start-up cache for ZGC | Commits in the first 16 s: 2,300 to 8,500 | 2,032 |

The JVM had quietly refused the start-up cache in every node that runs ZGC, since it was recorded with compressed pointers.
**The release archive has no such cache**, so that part of the gain is only a checkout's, and the archive was not timed.

## Tried, and not kept

| Option | Outcome |
| --- | --- |
| [Hints before the load](experiments/cold-writer/hints-first.patch) | Look-ups for a write fell to 0.8 by second 36, but the first 20 s had a third of the commits. A build ran beside it |
| Four shared fetches at once, not sixteen | A third fewer messages. It would cost throughput where storage is slow, which was not measured |
| 3 s of queue before planning too | 3,792 unknown outcomes against 791, but later runs without it had 4,060. It would make warm requests wait behind cold ones |
| The first tier of the compiler alone | 12,700 commits in the first 16 s against 2,300, so compiling is much of the early cost. It would give up optimized code for good |
| The parallel collector, in an import resumed with no file | 76% of the writer's time went on collecting |

## Cost

The warm-ups can end up to two minutes later, which is the most that they wait. A cold writer refuses after 3 s where it did after 0.2 s.
A component that is changed with an entity other than its owner can take two more round trips. A build takes about 15 s longer.

The profile is now flat. Compilers take 23% of the writer's first 40 s, the collector 7%, decoding and merging blocks 8% and the filters' files 3%.
