# SQL's speed, and its time limit

The aims were a look-up and one claim's join no slower than PostgreSQL's, and a `GROUP BY` of a million payments within three times. **All three are missed, by far.**

## Beside PostgreSQL 15

The store has 200,000 claims and a million payments of four attributes, read as of a date before 100,000 corrections. PostgreSQL has only the rows of that date, and its groups were the same.
Both ran on the same four cores of a machine at a load of 50, over a socket, in three alternating rounds. The peer had its default heap. Look-ups are pgbench's, prepared, from one client.

| | Before | Now | PostgreSQL |
| --- | --- | --- | --- |
| A look-up by number, ms | 1.65, 1.25, 0.96 | 1.28, 0.79, 0.99 | 0.05, 0.05, 0.06 |
| One claim's join, ms | 1.80, 1.25, 1.57 | 1.28, 1.02, 1.09 | 0.10, 0.09, 0.13 |
| `GROUP BY`, s | 5.3, 4.8, 5.5 | 4.8, 4.5, 4.5 | 0.16, 0.18, 0.16 |

Two changes made the difference, beside [the log's](read-log-cost.md). A prepared statement keeps its syntax while memory lasts, which saves 12% of a look-up's profile. H2's cache of values is off, which saves 7% of a scan's.

## What stands in the way

**A look-up** waits for a sync, which takes 0.12 ms here: twice PostgreSQL's whole answer. So no engine can meet the aim for one client. The rest is flat.
Translating took 14% of the samples, H2's parsing and planning 10%, and running 11%. Four hand-overs between threads are not in those. Keeping plans would save a quarter, but a plan for each run is what keeps one caller's rows from another.

**A scan** reads every attribute of the table, since an entity that has only an unused one still has a row. That is four million facts, on one thread, where PostgreSQL may use three.

| Part of the scan | Share |
| --- | --- |
| Decoding and merging facts, with a time limit for each | 40% |
| Asking the clock, for each fact, whether the rights' lease holds | 14% |
| Making rows of facts | 14% |
| H2, and its calls back for each value | 32% |

H2's share alone is three times the aim, so a faster source is not enough. The next step is batches of columns from the peer, with the lease and the limit checked once a batch, and [operators of our own](sql-engine.md#what-is-left-of-h2s-case) over those.

## The time limit

An `IN` of 45,000 constants had run for 7 s under a limit of 4. The guess was that something in H2 was quadratic in the list. It was not: 28 long statements of other shapes showed two other causes.

- **Preparing and running each had the whole limit**, and both translate the statement. Now the limit counts from a statement's first message, as in PostgreSQL.
- **H2 could not be stopped while it planned.** It tries thousands of orders of the tables, each over every condition. With 11,000 conditions, seven tables took 22 s and 91 took 75 s, under a limit of 15. Each cost that it asks of a table now checks the limit.

Varve's parser and H2's still cannot be stopped. Both seem linear in the text, which has 100,000 words at most.
