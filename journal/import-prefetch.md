# Overlapping an import's cache misses

## The problem

Five billion facts in 40 minutes is 95,000 transactions a second. On a writer of 8 cores that sends 145 MB/s, that leaves each transaction:

| | Allowed | Taken |
| --- | --- | --- |
| The serial stage | 10.5 µs | 12 on an idle machine, and 21 on the cluster |
| The whole writer | 84 µs | 76 on an idle machine. The cluster's were about half as fast |
| Bytes sent | 1,530 | 1,480 |

In a profile with 500,000 open claims, the collector took 25% of the writer, the serial stage 16%, finding who holds a value 16%, rehearsing 15% and planning 11%.
Most of the finding, and about 40% of the serial stage, lay on single reads from large tables.

## Options

- **Prefetching (kept).** Before a slice is applied, and for every eight plans, tight loops read the cells and families that will be needed, so that their misses overlap. Nothing is reordered, and no answer depends on it.
- **[Handing over, and padding](experiments/serial-hand-over/) (left out).** Another thread encodes and sends large appends, and the appender's fields lie apart from the readers'.

These are µs of processor time a transaction, for the whole writer and then the serial stage, over transactions 300,000 to 600,000 of `bench preload` with 50,000 open claims.
There was one storage node, and five cores of a machine at a load average of 85 to 130.

| | Before | Prefetching | Both |
| --- | --- | --- | --- |
| In turn | 79.2, 13.8 | 78.5, 12.5 | 106.8, 16.0 |
| In turn again | 95.2, 15.3 | 79.2, 12.7 | 69.7, 10.8 |
| All three at once | 119.3, 17.3 | 99.5, 15.6 | 118.1, 16.0 |
| Alone | | | 94.8, 14.6 |

Prefetching took 9 to 17% off the serial stage in each round, but the rounds differ by more than that. The second option showed no gain. It can pay only where cores are idle, so it deserves a run on a quiet machine.

## A failover

In one run with both options, the import saved 17,700 transactions a second, with a standby that was level and had never jumped. The writer was then killed. In steps of 5 s, its successor saved
8,800, 16,200, 19,000, 17,500, 16,600 and 16,800, and read 742 families. It had the dead writer's share of the cores.

## What is left

Neither 3 million facts a second nor the 40 minutes is shown. On machines like the cluster's, the writer's cores and its serial stage both end near 55,000 transactions a second, by arithmetic.
That is about 70 minutes. Moving work to other threads would not help there. The next steps are fewer objects for the collector to mark, drafts made straight from a request's bytes, and compressed appends.
