# What a cached pull costs, and pulls of giants

## The problem

Once a claim is in the peer, its read is the building of the result. That took 50 to 70 µs and 76 KB for the standard load's mean claim, and
eight times as long in the compiler's profiled first tier, where a crowded machine's JVMs stay for minutes. Release 0.3.0 also read large claims 11 to 14% slower than 0.2.0.

[A program](experiments/pull-cost/) loads two builds into one JVM and gives them rounds in turn. Separate JVMs had differed by more than the changes did, on a machine at a load
average of 30 to 70. "Cold" writes 48 MiB between reads. Each cell is the thread's processor time in µs, before and after, and several are separate runs.

| | Hot | Cold | First tier alone | KB allocated |
| --- | --- | --- | --- | --- |
| Whole claim | 69, 39; 50, 28; 53, 31 | 100, 60; 88, 50; 115, 107 | 623, 300; 374, 239; 491, 203 | 76, 42 |
| History, with authors | 218, 157 | 323, 279 | 1,157, 746 | 228, 180 |

## What was built

**One walk of each entity, before any ref is followed.** The old pull made a cursor, a reader for each layer, and lists of datoms for each entity. Now all of an
entity's values go on a stack first, so one cursor serves the whole pull, and single values need no datom.

**A component comes from its parent's history**, with no look-up. A history that has an entity at all has all of it.

**A shared entity is read once a pull**, if its pattern has only single values. It is still counted against the read's memory each time, since HTTP writes it each time.

**Only values with holes are walked again.** A claim that was not cached used to be one hole, and finishing it visited every value.

**The plan knows whether a key can repeat.** A wildcard had made every selection search the row. A pattern also keeps plans for eight schemas, since reads of the past would alternate between them.

**Varints are read by a plain loop.** It beat the decoder that took eight bytes at once, by 39 µs to 43 for a claim, and 300 to 333 in the first tier.

**A history's rows are counted into their transactions.** Sorting by comparison had been a fifth of it, and streams and maps for authors another.

About 70% of what a pull still allocates is its result. With `bin/rivals`, large claims are level with 0.2.0 again, or a little ahead. They gain less than the table says.
Their profile is flat, and is mostly the walk past revisions. Why 0.3.0 had lost there was not found.

## What lost

| Option | Result |
| --- | --- |
| [Keeping decoded keywords](experiments/pull-cost/kept-keywords.patch) in a table | 4 KB less, and slower: 46 µs to 43 hot, and 81 to 72 cold |
| [`Outlined` at each nested entity](experiments/pull-cost/outlined-walk.patch) | The pull's compiling fell from 0.5 and 1.7 s to 0.4 and 0.6, but each read took 3 to 10% longer. At lists alone it saved nothing clear |
| Batches of 2,048 referrers in place of 256 | No gain: about 500 ms for 200,000 either way. The cost is for each entity, at both ends, and not for each call |

## Giants

These are Java calls of `bin/bench wide --claims 200000`, against `570d952`, alternately on an idle machine. Each cell has three runs, in ms.

| | Before | After | Remedy |
| --- | --- | --- | --- |
| Backward pull of 200,000 | 680, 480, 620 | 310, 92, 110 | One scan of each attribute, as a query does |
| Timeline | 790, 540, 610 | 330, 450, 310 | No tree of targets, and members that have not changed since the page's start are not decoded |
| Diff | 430, 610, 260 | 100, 210, 150 | The same |
| History of 8,000 revisions, first call | 260, 230, 230 | 280, 200, 250 | None |
| The same, second or third call | 17, 18, 16 | 60, 29, 36 | A loss, most likely from code that is not yet compiled. By the fifth call, on a busy machine, both took 8 to 12 |

Referrers are scanned only from 32,768 on, where the list itself is streamed. A scan makes a peer follow the feed and gives up two thirds of its cache, which a shorter list does not repay.

**The first 20 of 200,000 notes** went from 5 to 30 ms to 0.1 or 0.2, on a busy machine. A list is stored by time and read by value, so any later entry may remove a first value or add a lower one. A layer now
remembers, for a long list, the few entries that are not a new highest value. Those and the start of the list decide its first page. With over 1,024 of them, or an entity too large to cache, the whole list is read.

## Wrong guesses

- That a third of a pull was one small method, as two profiles said. The time moved elsewhere when that method was kept from being inlined, and the total did not change.
- That cached reads beside a sweep were waiting for the sweep. In the one slow run that had a log, their p99 of 299 ms matched a pause of the benchmark's own collector, of 339 ms for 49 MB,
  on an overloaded machine. Twelve runs on an idle one had 0.4 to 22 ms.
