# Warming a transactor up

This is now the last resort, after [a file](warm-file.md). It no longer rests while requests queue.

## The problem

A transactor that has just started, or a standby that has only jumped through an import, knows nothing of [the present](present.md).
This is arithmetic for 5 billion facts.

- **Filters** are not the trouble. All 1.7 GB load as the runs are opened, side by side, on a standby too. That is 12 s at 145 MB/s.
  Until then each new unique value asks every run.
- **Open claims** are. The coldest of 500,000 is written once in 1.25 million transactions, so fetching each as it is written lasts seven
  minutes at 3,000 tx/s, and after 150 s half of all writes are still cold. Each takes two round trips in a row: its number, then its family and parties.
- **The rules are not compiled**, and which attributes they read is not known.

## Options

| Find what to load by | |
| --- | --- |
| The newest runs' bitmaps of families | Needs no read. But after an import the newest run spans 7 million transactions, and about half of its families are closed claims |
| Playing the last 1.5 million transactions | Needs almost no code, and costs as much as the seven minutes of load |
| Walking those transactions for their families (kept) | Exact, newest first, and fetches go 64 families at a time |
| Copying the writer's summary | Fastest, but there may be no writer, and it would take the writer's link |

Only the third was built. `WarmUp` first plays 1,024 transactions, to learn the attributes, and later 32,768 for the compiler. It also hints every value of the
smaller unique attributes, so the first write to a long-closed claim takes one round trip and not two. It uses half the cores, and rests while requests queue.

A standby used to play what it received of an import. Those were all cold reads, which the next jump forgot, so it no longer does.

## Measured

[Performance](figures-0.4.0.md#writes) has a restart with and without it, at 200,000 open claims. The full size has about ten times the facts in open claims,
so expect minutes and 10 GB for each transactor. That is an estimate.

One run imported the same store and went straight on to 3,000 tx/s with `--losses`, with every process on 8 cores of a shared machine. The standby warmed up under that
load in 45 s. The slowest commit took 971 ms when the writer was paused, and 631 ms when its successor was killed 20 s later. The one that then took over
was still warming up again. No write was refused.

## What is left in a commit's tail

These are by reading and arithmetic. None of them holds up another write, since each waits in its own task, and 128 can.

| Share of writes | Waits for |
| --- | --- |
| About 4% | A long-closed claim: one round trip, for its family and the keys of any components that it revises |
| About 8%, on a writer that did not make the import | One block, because a run's filter lets a new value through: 3.5 values, 25 large runs, and one in 1,100 each |
| A rarely written open claim | Nothing, once warm |

So a commit's p99 follows the slower reads of storage. The second row could be removed by adding all 800 million old values to the writer's own filter.
That would read every unique attribute once more, and the first row would still set the p99, so it was not built.

## A writer with no file, under the full load

Each run is the first 65 s of 3,000 tx/s, with 500,000 open claims in 146 million facts, on a shared machine at a load average of 40 to 80. Its senders retry whatever is refused.

| Of 180,000 timed commits, those refused | As it is | [Playing the first 1,024 side by side](experiments/concurrent-plays/), and no more later |
| --- | --- | --- |
| Straight after an import, while its runs are being merged | 164,764 | 162,319 |
| After that merge | 11,427, and warm in 55 s | 10,787, and warm in 50 s |

In the first row the writer committed 100 to 300 tx/s and refused about 9,000 requests a second. Refusals were not what held it back: it used 1.9 cores in all, and its slowest requests
waited 700 ms to be prepared. A profile showed the warm-up still at its first step, waiting for storage, which prompted the second column. That made no clear difference, and was taken out again.
Why fetches were so slow there was not found. So after an import, wait for `transactor_warm` before sending the load.
