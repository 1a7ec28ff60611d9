# 0.5.0 against Datomic and PostgreSQL

Embedded claim reads are still several times faster than either rival's. HTTP is level with PostgreSQL. **A worklist whose data the peer holds is 14 times slower than before the new read path.**

## Method

```sh
PG_BIN=… taskset -c 16-31 bin/rivals postgres &
taskset -c 0-15 bin/rivals varve
```

Two pairs ran alternately, three times each, on a 32-core AMD EPYC virtual machine: `be83015b` beside PostgreSQL 18.6, and the older `0c157f71` beside Datomic.
Each store had 16 cores, 20,000 claims (2.4 million facts) and warm caches. Every answer that was checked was right. XTDB was not run.

The set-ups are [those of 0.4.0](figures-0.4.0.md#against-other-databases), but there each store had the whole machine, so compare only within this page.
Datomic ran with `-Donly=reads -Drevisions=1000`. Its figures are for index walks, which were about three times as fast as its pull.
The new version's processor time includes its relay's. Its first 5,000 writes, which are not timed, went 32 at a time, as the rivals' did: on two cores a cold writer had refused 1,000.

## Every run

| Thousand reads a second, on one thread | `0c157f71`, Java | Now, Java | Datomic | `0c157f71`, HTTP | Now, HTTP | PostgreSQL |
| --- | --- | --- | --- | --- | --- | --- |
| Small claim, now | 105, 115, 131 | 116, 129, 133 | 25, 25, 26 | 4.2, 4.3, 4.5 | 4.6, 5.1, 5.4 | 4.9, 6.1, 5.5 |
| Small claim, as of | 130, 128, 128 | 124, 118, 132 | 31, 31, 22 | 4.6, 4.1, 4.0 | 5.2, 5.4, 5.7 | 4.8, 5.8, 5.8 |
| Large claim, now | 19, 19, 20 | 15, 11, 16 | 1.7, 1.8, 1.5 | 2.2, 2.3, 2.2 | 2.4, 2.6, 3.0 | 2.7, 3.5, 3.5 |
| Large claim, as of | 17, 24, 19 | 15, 17, 19 | 2.0, 2.1, 1.2 | 2.6, 2.5, 2.5 | 2.3, 3.0, 3.4 | 2.6, 3.3, 3.3 |
| Worklist, as of | 71, 76, 83 | **3.9, 5.4, 5.7** | 2.3, 2.5, 1.9 | 3.7, 4.2, 3.3 | **1.9, 2.3, 2.4** | 8.0, 6.9, 7.4 |

| Thousand reads a processor second, on 8 threads | `0c157f71`, Java | Now, Java | Datomic | `0c157f71`, HTTP | Now, HTTP | PostgreSQL |
| --- | --- | --- | --- | --- | --- | --- |
| Small claim, now | 98, 100, 109 | 81, 104, 105 | 24, 22, 21 | 5.9, 6.2, 6.2 | 6.3, 6.2, 6.9 | 5.8, 6.7, 6.4 |
| Small claim, as of | 100, 100, 113 | 82, 91, 112 | 28, 25, 23 | 6.2, 6.1, 6.1 | 6.3, 6.5, 6.9 | 5.7, 6.3, 6.5 |
| Large claim, now | 14, 14, 16 | 11, 12, 15 | 1.6, 1.6, 1.5 | 2.8, 2.7, 2.7 | 2.7, 2.9, 3.1 | 2.4, 2.9, 3.0 |
| Large claim, as of | 16, 17, 16 | 13, 15, 17 | 1.7, 1.9, 1.3 | 3.2, 3.0, 2.9 | 2.9, 3.2, 3.3 | 2.6, 2.8, 3.1 |
| Worklist, as of | 49, 49, 55 | **5.0, 5.7, 6.1** | 2.3, 2.5, 1.9 | 5.2, 5.5, 5.2 | **2.0, 2.2, 2.4** | 7.9, 8.7, 8.9 |

| Varve keeps three copies, and PostgreSQL one | `0c157f71` | Now | PostgreSQL |
| --- | --- | --- | --- |
| Thousand tx/s while loading | 10.9, 14.2, 13.1 | 15.7, 17.9, 15.7 | 10.1, 12.4, 10.9 |
| Thousand tx/s once warm, with 1,000 in flight | 26.6, 28.8, 31.5 | 24.5, 24.7, 25.2 | 8.5, 9.8, 11.4 |
| Commit at 3,000 tx/s, median, ms | 2.0, 1.9, 2.0 | 1.9, 2.0, 1.7 | 1.5, 1.2, 1.0 |
| The same, p99 | 7.5, 5.5, 5.8 | 5.8, 5.9, 5.3 | 4.6, 4.8, 4.9 |
| Bytes a fact, in one copy. Datomic takes 126 in heap | 26.6, 26.7, 26.7 | 26.7, 26.6, 26.7 | 54.6, 54.7, 54.7 |
| µs as of 10 revisions, Varve in Java | 3.3, 2.8, 3.5 | 3.3, 2.8, 3.0 | 175, 157, 161 |
| µs as of 100,000 | 5.0, 5.7, 5.5 | 6.3, 6.5, 5.4 | 142, 155, 136 |

## Misses, at the medians

| Aim | Outcome |
| --- | --- |
| Nothing slower by over a tenth | The embedded worklist takes 187 µs against 13, and over HTTP 429 against 273. Large embedded claims lose 11 to 21% of their rate on one thread, and warm writes 14%. Those two were not profiled |
| Embedded claims at 5 times the best rival a core | 3.7 to 5.2 times |
| Embedded worklist at 3 times | 0.65 times PostgreSQL, and 2.4 times Datomic |
| 100,000 revisions within 2 times of 10 | 2.1 times |
| HTTP at 2 times PostgreSQL a core | 1.0 to 1.1 times for claims, and 0.26 for the worklist |
| Writes at 4 times | 2.5 times |
| Commit p99 under a third of PostgreSQL's | 1.2 times as long |

The worklist is the price of [queries in relays](queries-in-relays.md): a short query makes a call even if the peer could have held all its data. That suits hundreds of small peers
on a large store, and not one busy peer on a small one. A peer that asks the same query very often should run it itself. That was not built.
