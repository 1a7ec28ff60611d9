# Datalog: planning, common values and runaway queries

Figures are from a 32-core virtual machine at a load average of 40 to 100. Processor time moved by up
to 1.7 times between runs, so compare within a table, and trust the counts over the times.

## Planning as the rows arrive

The first design built no static plan. Each stage chose its clause greedily when its first batch of rows
arrived, from estimates on three of those rows. That stays: it sees the real adjuster and the real
status, and there is no plan cache to go stale. A static planner was never built, so it was not compared.
What changed:

- **Ties went to the clause written first**, so order could matter. They now go by the clause's text.
- **Every runnable clause was priced at every stage**, at the cost of a pass over the runs' statistics. A
  step that cannot multiply rows now goes first, unpriced. Choosing is 11% of a 12-row query's profile.
- **Greed multiplies small tables.** The comparison with Datomic found a query on 1,500 facts that timed
  out: three scans of 60 idents went first, though only a function that could not yet run linked them.
  A scan that nothing can join now waits. One unrelated to the best selective step is priced at its rows
  squared, which is the smaller of two worst cases (reasoned, not measured).
- **The estimate of a common value was wrong.** It took assertions less retractions, which in a steady
  state is about nothing for each run. A scan of a million datoms looked free, and a warm query took 11
  to 21 ms in place of 0.3. It now counts what the scan walks.
- **A scan could beat 125 seeks on paper**, but seeks are cached and scans are not. On a small store a warm
  query as of the past took 4.5 times one about now. A scan must now save more than a batch of seeks, and the two are level.
- **A prefetch was not a promise.** A full cache may refuse what was just fetched, and each row would then
  cost a round trip. Joins now pin their batch, and a test counts round trips with a cache of no bytes.

## An adjuster's open claims

Closed claims keep their adjuster, so at full size an adjuster has 2,500 claims, of which 125 are open.
All four ways below are in the engine, and `bin/bench datalog --layouts STRAGGLERS --joins
SEEK,WALK,FILTER,PLANNED growth` forces each. There are 50,000 open claims and 400 adjusters, asked about now.

| Testing the status by | Warm µs, 95,000 closed | 950,000 closed | Cold p50 ms, 950,000 closed | Round trips | KiB |
| --- | --- | --- | --- | --- | --- |
| Reading each claim (the first design) | 356 | 1,410 | 238 | 12 | 5,387 |
| Scanning each attribute, with hash joins | 94,411 | 410,044 | 560 | 48 | 4,178 |
| A sieve, tested for each claim | 254 | 317 | 20 | 3 | 271 |
| A sieve, leaping inside the adjuster's list | 139 | 225 | 18 | 3 | 271 |

The second row forces a scan for the number and the reserve too, which overstates it. The scan of open
claims does grow with the closed ones, though: a claim that closes in a later run than it opened leaves
both datoms among the live ones.

**A sieve** says, from bitmaps of families, which entities held a value at some date. In that first form each
peer gathered one by scanning the value's history, which took 10 s at 10 million claims, and it only ruled claims
out: the open ones were still read whole. The table above is from then. At 200 million facts of real claims that
failed, and [Lists](lists.md) has what replaced it.

Not built:

- **Leapfrog or point probes in the stored AVET.** As of a past date they must read the retired section
  of a run, and a block for each claim costs about as much as its family does.
- **Using a composite tuple index unasked.** It helps only schemas that have one.

## Runaway queries

`bin/bench run --runaways 4` keeps four of ten kinds of endless query running beside the standard load. The
peer had a 416 MiB heap and was pinned to two cores, which other work on the machine also used.

| Engine | Whole claim p50 ms | p99 ms | Reads refused |
| --- | --- | --- | --- |
| No runaways | 0.9 | 14 | 0 |
| First design | out of memory | | |
| One pool of memory, and lanes | 9.3 | 103 | 4 histories |
| Queueing sooner, and room for middling reads | 3.7 | 52 | 0 |
| The same, with one runaway at a time | 1.4 | 33 | 0 |
| Four runaways, with ZGC in place of G1 | 2.8 | 122 | 0 |

Reading the first design showed these holes. Which of them killed it was not isolated.

- Arguments were multiplied out for checking, and a function's results gathered, with no limit.
- Pulls ran after the query's budget was closed, with no limit on their time or their total.
- Queries and other reads had a pool each, which with the caches came to more than the heap.
- A step counted the same whether it compared two longs or two tuples of megabytes.
- A scan through retracted history returned nothing, and so never looked at the clock.
- Parsing had no limit, and an EDN reply was built whole before its size was checked.

Yielding cannot protect other reads, since enough long queries fill every core. They now take turns on half
the cores, lightest first. At first a query was free for its first 65,536 steps, and refused queries that were
sent again at once filled the other core with those. While the lanes are full it now queues after 8,192.

### Resting for the collector

With lanes alone the collector still stopped the process for about a seventh of the time. Run alone for up to 3 s in a peer's
heap, each kind of runaway cost this:

| Runaway | Ran, ms | Allocated, MB | Collections | Paused, ms |
| --- | --- | --- | --- | --- |
| A filter on a product | 3,004 | 3,176 | 78 | 494 |
| A product of arguments | 3,001 | 4,759 | 132 | 743 |
| Wide strings | 3,003 | 5,619 | 44 | 141 |
| A sort with a large limit | 3,002 | 624 | 39 | 585 |
| An aggregate that keeps its rows | 622 | 152 | 12 | 180 |
| A deep rule | 649 | 218 | 13 | 278 |

So bytes allocated say little about the harm: wide strings allocate most and pause least. A limit on the rate of
allocation would have punished the wrong queries. Packing rows would help only the last three, and would touch every
aggregate and the rules' tables; it was not built. What was built paces by the harm itself. Pauses that fall while a long
query runs are a debt, paid off at 0.5% of the time, and long queries rest while over 50 ms is owed and other
reads are arriving. The first version of this entry had argued against resting, because it makes pauses rarer but no
shorter. That is true, but a 99th percentile needs only that they be rare.

Six clusters side by side at a load average of about 60, 60 s each, one run. The change that makes a query holding 8 MiB rest at once came after.

| Runaways | Rests | Paused in 57 s, ms | Whole claim p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| None | | 200 | 0.57 | 11.5 |
| One at a time | No | 8,370 | 0.66 | 18.7 |
| One at a time | Yes | 1,051 | 0.59 | 13.5 |
| None, on two cores | | | 0.54 | 12.1 |
| Four, on two cores | No | 9,604 | 1.63 | 42.8 |
| Four, on two cores | Yes | 2,143 | 0.60 | 25.3 |

The pauses that remain are above the 0.5%, most likely because each new query has 100 ms free. Without that an honest
query of middling length would starve behind a runaway's debt. **The price** is that an honest long report on a busy
peer is slowed like a runaway, since nothing can tell them apart, and may time out where it did not before. Its error says
that it rested. Not counting rests against the time limit would let a runaway hold its memory for minutes.

Two gaps are known. An answer that an application keeps, or iterates slowly, no longer counts against the
pool. And datoms that a run drops for being after the basis are not counted as work.
