# The family cache: packed histories that are short, never wrong

## The problem

The main read is a whole claim at any t. A miss costs round trips and, measured over runs in memory, 0.4 ms
of processor time for 54 facts and 1.4 to 1.7 ms for 708, mostly in decoding blocks. A hit costs 10 and 80 µs.
So how many claims fit in 160 MiB matters more than the speed of a hit, and a new root must not empty the cache.

All figures are from `DbBenchmark`, on a 32-core virtual machine that was shared and overloaded (load
average 35 to 100). They count one thread's processor time. The same code ran at two speeds about 1.7 times
apart from one second to the next, so small differences mean nothing. A read is by claim number, builds the
whole tree with the parties' names, and checks the count of facts. The claims are synthetic.

## Packed or decoded

Both were built and run side by side. The loser is in `experiments/family-cache`. Each cell has the
medians of two runs, or of one.

| | Packed bytes | Sorted `Datom[]` |
| --- | --- | --- |
| 54 facts, uniform over 20,000 claims, reads/s | 78,000 and 105,000 | 77,000 and 75,000 |
| 54 facts, Zipf | 84,000 | 152,000 |
| 708 facts, uniform over 3,000 claims | 14,000 and 12,100 | 17,300 and 18,200 |
| 708 facts, Zipf | 12,000 | 26,500 |
| Bytes a datom, 708 facts | 26 | about 91, from the live heap |
| Full collection, 708 facts | 56 and 82 ms | 134 and 149 ms |

Decoded histories are 1.2 to 2 times as fast on large or hot claims, and 3.5 times as big. Packed ones
were kept. By arithmetic, not measurement: 160 MiB holds about 10,600 claims of 600 datoms packed and 3,000
decoded, which under Zipf's law over 500,000 is a hit rate of 72% against 63%. Nine more misses in a hundred
cost more than all the hits save, and the 99th percentile is a miss.

The aims were 110,000 and 15,000 reads/s. The medians miss both on this machine; single seconds reached
109,000 and 19,000. Young collections in a 450 MiB heap, with 59 MiB cached, took 2 ms at the median and 8 at
worst. A full cache under churn has not been measured.

Finding members by position, and letting a wildcard's facts serve its selections, took large claims from
10,100 to 12,700 and did nothing clear for small ones. A third of a small read is cache lookups that miss the
processor's caches. Huge pages with compact object headers changed nothing that the noise let through. `read-path.md` has what came
next, and why this cache now has 128 MiB. Still to try: a small decoded tier for the hottest claims.

## As of any t

An attribute's revisions are in order of time, and every eighth has a mark with its t and offset.

| Reads/s as of a random t, two runs | 10 revisions | 100,000 revisions | Ratio |
| --- | --- | --- | --- |
| A whole claim of six facts | 653,000 and 783,000 | 575,000 and 518,000 | 1.1 and 1.5 |
| One value alone | 5.8 and 5.7 million | 2.1 and 1.7 million | 2.8 and 3.5 |

The first marks held only an offset, so each step of the search touched the entries too, and the ratio for
one value was 4.2. A history is a stack of layers, each four times the next, so a hot counter does not copy
its past for every transaction. Past 262,144 datoms a family is cached by slice, and such a slice by entity (`read-memory.md`). Past that again, a single
value is one seek in each run, and is not cached here.

## Staying right when novelty goes

An entry names the t that it covers. There were three ways to keep it useful across a new root, compared by reasoning:

1. Visit every entry. That is millions in a transactor, every few seconds.
2. Visit none, and ask the runs' family bitmaps. That fetches every claim that was written, and every lookup.
3. Visit the keys of the novelty that is being dropped, and infer that the rest are complete.

The third is built. Its inference is false for a fetch that lands after the sweep has passed its key, and after
a jump. So an entry earns it, by covering `indexedT` at a moment when it is already in the cache, and a jump
starts a new era. `HistoryCache` has the argument. It takes no lock. The sweep runs apart from the appender.

A database value holds a t and a schema and nothing else, because any tiling gives the same answer.

A scan whose runs are collected resumes outside the step that turns history into facts. Resuming the runs'
own stream looks simpler and is wrong: newer runs may leave out an assertion together with its retraction,
after the old ones have delivered the assertion.

Faults were planted, one at a time, to see whether the 40 seeds of `RandomHistoryTest` notice:

| Planted | Seeds that fail |
| --- | --- |
| A late fetch counts as followed | 25 |
| No sweep | 32 |
| A jump keeps its era | 29 |
| A giant family's low members count as followed | 25 |
| No relinking for a new index | 2, and it has a named test |
| A resumed scan repeats a datom | 37 |

Unplanted, 300 further seeds passed, on fake and on real runs.

## Shared entities

A pull goes as deep as memory allows and leaves holes, which it then fetches together. A cold claim is three
fetches in a row: its number, its family, and all its parties, at whatever depth. Going level by level
would take one for each depth that has a party.

The third cannot be avoided from here, since only the family says who the parties are. Two ways to remove
it need the indexer, and neither is built. The entry for a unique value could list the families that its holder
refers to, as a hint, so that the second fetch brings them too. Or a run could keep a copy of the name beside the
ref, with its t, and the family bitmaps would prove that it is still current.

## What Datomic really does in a pull

Checked against Datomic 1.0.7622 as a black box. The first version returned only `db/id` for an entity that a
recursion had seen. Datomic pulls it once more without recursing, and does not count the root as seen, so Varve
now does the same. It agrees on dropping nested entities that match nothing, on defaults and on transforms.
The rule about the root was a wrong guess, which [the comparison](datomic-comparison.md#what-it-found-in-varve)
later corrected. The deliberate differences are in [the manual](../docs/reference/datomic.md).
