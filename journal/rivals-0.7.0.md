# 0.7.0 against Datomic and PostgreSQL

Embedded claims are 4 to 6 times the best rival's for a core, and no slower than in 0.6.0. A repeated worklist is fast again.
**Over HTTP, claims are 0.5 to 0.6 times PostgreSQL, where 0.5.0 was level, and one query failed for a cause that is not known.**

## Method

```sh
RIVALS_JAVA_OPTS=-Drevisions=10000 PG_BIN=… taskset -c 16-31 bin/rivals postgres &
RIVALS_JAVA_OPTS=-Drevisions=10000 taskset -c 0-15 bin/rivals varve
```

`b36efc656` ran beside PostgreSQL 18.6, three times, on an idle virtual machine of 32 AMD EPYC cores. The release differs from it in no code that these reads use, but for [C363](bugs/C363-storage-let-go-under-a-read.md).
Datomic ran in between, with `-Donly=reads -Drevisions=1000`, beside other runs of Varve. The rest is as [for 0.5.0](rivals-0.5.0.md): 16 cores each, 20,000 claims and warm caches. Every answer that was checked was right. XTDB was not run.

One claim's revisions now commit one after another, so the default of 100,000 takes Varve minutes. That is why there are 10,000.
Datomic's claims are by index walks, and its worklist is the quicker of its two timings.

## Every run

| Thousand reads a second, on one thread | Java | Java, with writes going on | Datomic | HTTP | PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| Small claim, now | 164, 141, 170 | 162, 152, 176 | 34, 29, 29 | 1.3, 1.3, 1.1 | 5.6, 5.9, 5.5 |
| Small claim, as of | 186, 175, 132 | 172, 181, 187 | 27, 27, 34 | 1.3, 1.5, 1.2 | 5.2, 5.3, 4.9 |
| Large claim, now | 14, 14, 14 | 16, 17, 16 | 2.3, 1.7, 2.1 | 0.8, 0.9, 0.8 | 3.2, 3.2, 3.0 |
| Large claim, as of | 22, 21, 20 | 20, 15, 20 | 2.3, 2.1, 2.0 | 0.8, 0.8, 0.8 | 3.4, 3.2, 2.9 |
| Worklist, as of | 80, 80, 88 | 60, 67, 79 | 2.8, 2.8, 3.0 | 1.0, 1.3, 1.0 | 7.7, 7.8, 7.0 |

| Thousand reads a processor second, on 8 threads | Java | Java, with writes going on | Datomic | HTTP | PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| Small claim, now | 132, 130, 129 | 121, 128, 141 | 30, 26, 24 | 2.9, 3.3, 2.4 | 6.0, 6.7, 6.2 |
| Small claim, as of | 141, 133, 129 | 157, 134, 165 | 25, 23, 29 | 3.6, 3.9, 3.1 | 5.8, 6.1, 5.9 |
| Large claim, now | 12, 12, 12 | 12, 14, 13 | 2.3, 1.6, 1.7 | 1.7, 1.9, 1.7 | 2.7, 2.9, 2.7 |
| Large claim, as of | 18, 18, 15 | 16, 15, 17 | 1.9, 1.6, 1.9 | 1.7, 1.8, 1.7 | 2.7, 3.0, 2.6 |
| Worklist, as of | 68, 60, 68 | 58, 50, 64 | 2.6, 2.7, 2.8 | 2.8, 3.4, 2.9 | 8.5, 8.9, 8.3 |

| Varve keeps three copies, and PostgreSQL one | Varve | PostgreSQL |
| --- | --- | --- |
| Thousand tx/s while loading | 16.0, 15.2, 14.6 | 10.1, 12.2, 10.5 |
| Thousand tx/s once warm, with 1,000 in flight | 29.6, 30.0, 28.1 | 10.0, 10.4, 10.6 |
| Commit at 3,000 tx/s, median, ms | 2.4, 2.4, 2.1 | 1.2, 1.3, 1.1 |
| The same, p99 | 8.4, 8.0, 7.5 | 4.3, 5.8, 4.4 |
| Bytes a fact, in one copy. Datomic takes 126 in heap | 26.6, 26.7, 26.7 | 54.6, 54.5, 54.6 |
| µs as of 10 revisions, Varve in Java | 1.8, 2.2, 1.9 | 173, 182, 173 |
| µs as of 10,000 | 3.1, 4.8, 3.1 | 180, 146, 164 |

On one thread, HTTP has a quarter of 0.5.0's rate for a small claim. Each reply now waits for [its row's sync](read-log-cost.md), which PostgreSQL's does not.
Commits wait longer than 0.5.0's 1.9 and 5.8 ms did. That was another machine, and the two were not run in turn.

## Beside 0.6.0

`2f0ff918` and `bdb4532d` took turns under the newer driver, on another such machine. The runs with writes had 8 cores, and the others 16. The host took up to 0.7 core.

| Thousand reads a processor second | 0.6.0 | `bdb4532d` | 0.6.0, with writes | `bdb4532d`, with writes |
| --- | --- | --- | --- | --- |
| Small claim, now | 75, 93, 77 | 112, 125 | 74, 89, 78 | 116, 109, 123 |
| Small claim, as of | 81, 92, 87 | 119, 148 | 83, 79, 81 | 123, 118, 140 |
| Large claim, now | 10.0, 11.2, 11.3 | 11.2, 13.1 | 9.3, 10.6, 10.9 | 10.4, 9.8, 11.7 |
| Large claim, as of | 12.1, 14.2, 13.8 | 13.9, 16.8 | 12.0, 12.6, 14.8 | 13.8, 13.2, 15.6 |
| Worklist | 4.0, 4.5, 4.5 | 47, 58 | 5.2, 5.8, 5.6 | 57, 47, 72 |
| Over HTTP: small, now | 2.1, 2.7, 2.6 | 3.3, 3.2 | | |
| Large, now | 0.9, 1.0, 1.0 | 1.7, 1.8 | | |
| Worklist | 1.4, 1.6, 1.5 | 2.9, 3.3 | | |

On one thread with writes, a large claim of now had 10.8, 11.1 and 12.9 thousand against 10.3, 13.3 and 13.0. No other median was over 2% lower than 0.6.0's.
On 8 cores, PostgreSQL made 16 to 19 thousand worklists a processor second, twice what it did on 16. So Varve's lead there is 3 to 8 times.

## A query that failed

The third figure of `bdb4532d` is missing because that run ended with an exception, in a worklist that the peer ran itself. The script kept only the end of the stack, and so lost the message.

It did not come again in 20 more runs on such machines, or in three on four crowded cores. Nor did it in 72 new connections that each ran worklists on 8 threads, 48 of them beside writes.
Reading the sieves, the kept plans and the caches showed no race. **So the cause is not known.** Keep the whole output of the next runs.

## Misses, at the medians

| Aim | Outcome |
| --- | --- |
| Embedded claims at 5 times the best rival a core | 4.4 to 6.5 times |
| HTTP at 2 times PostgreSQL a core | 0.46 to 0.63 times for claims, and 0.35 for the worklist |
| Writes at 4 times | 2.8 times |
| Commit p99 under a third of PostgreSQL's | 1.8 times as long |
