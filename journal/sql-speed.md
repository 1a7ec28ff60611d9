# SQL's speed, and its time limit

The aims were a look-up and one claim's join no slower than PostgreSQL's, and a `GROUP BY` of a million payments within three times. **All three are missed.** They take 25, 14 and 7 times PostgreSQL's time.

## Beside PostgreSQL 15

The store has 200,000 claims and a million payments of four attributes, read as of a date before 100,000 corrections. PostgreSQL has only the rows of that date, and its groups were the same.
Everything ran on the same three cores of a machine at a load of 160, over a socket, in three alternating rounds. The peers had their default heap. Statements are pgbench's, prepared, from one client.
"Before" is a97992f5, and "now" is that with the changes below and no others.

| | Before | Now | PostgreSQL |
| --- | --- | --- | --- |
| A look-up by number, ms | 1.25, 1.39, 1.14 | 0.88, 0.94, 1.04 | 0.04, 0.04, 0.04 |
| The peer's processor time for it | 0.63, 0.56, 0.57 | 0.43, 0.44, 0.46 | |
| One claim's join, ms | 1.46, 1.40, 1.62 | 1.05, 1.08, 1.79 | 0.07, 0.09, 0.08 |
| The peer's processor time for it | 0.79, 0.67, 0.78 | 0.57, 0.58, 0.68 | |
| `GROUP BY`, s | 5.3, 4.9, 5.1 | 1.26, 1.28, 1.34 | 0.19, 0.19, 0.20 |
| The peer's processor time for it | 5.2, 4.8, 5.0 | 1.8, 1.8, 1.9 | |

Three rounds just before, as the load rose, were noisier: look-ups took 1.3 to 2.3 ms before and 1.2 to 2.0 now, and the `GROUP BY` 3.9 to 6.3 s and 1.2 to 2.0. At a load of 80 a look-up took 0.44 ms.

## The limits

**A look-up** waits for a sync of the log of reads. That takes 0.12 ms here at best, and 0.27 in these rounds: three to seven times PostgreSQL's whole answer. So no engine can meet the aim for one client.
The engine is a quarter of what remains of the processor time. The rest is the log, the socket and four hand-overs between threads.

**A scan** reads every attribute of the table, since an entity that has only an unused one still has a row. That is four million compressed facts, where PostgreSQL reads a million plain rows.
Decoding and merging them is half of the 1.8 s, so 0.3 s on three cores with an engine that cost nothing. The other half is on the statement's thread: rows of facts 19% of the whole, folding 12%, and H2 itself about 7%.
**So H2 is no longer what stands between this query and its aim.** That needs columns decoded into arrays, with no object for each fact, and no values decoded for a column that is only there to give rows.

## What each change gained

These are single runs of three statements, at a lower load than above.

| Change | `GROUP BY` |
| --- | --- |
| Before | 4.3 to 4.7 s |
| Facts come in batches, with the time limit and the rights' lease checked once for each, and other threads read ahead | 1.5 s |
| Groups are folded as H2 streams their rows | 0.84 s |

**Batches.** A deadline and two readings of the clock for each fact were 27% of the profile, and wrapping each in a `Fact` and back was more. A batch starts at 1 KB and doubles, so a look-up or a `LIMIT` reads little.
The gains of batches and of threads were not timed apart. By processor time, batches alone took 58% off.

**Groups.** H2's own grouping was 46% of what batches left. Most of that was the reflective calls that counted its memory, whose arguments H2 sets one by one through JNI.
Folding rows before they reach H2 was considered, but it serves only one table with plain sums. Folding what H2 streams serves every query, and the groups are a table to the rest of it.
That removed the remedies for [H2's faults](sql-engine.md#what-the-comparison-found) in matching keys by name and in `HAVING`.

**Sorting, `DISTINCT` and limits** then moved to the same stream, so there is one path where there were two, and no call for each result. A subquery is a table too. `ORDER BY` with `LIMIT` now holds only its first rows anywhere.
H2 is left with joins, conditions, windows and sets.

**A connection remembers the transaction of its `varve.as_of`**, where each statement asked a relay for a date's. That call was an eighth of the statement's thread. It was not timed apart from the sorting.

**Plans are not kept.** Translating and planning are a sixth of a look-up's processor time, and a plan for each run is what keeps one caller's rows from another.

Earlier, keeping a prepared statement's syntax had saved 12% of a look-up's profile, and turning H2's cache of values off 7% of a scan's.

The random comparison ran after the groups, with 12,000 queries, and after the sorting, with 24,000. It found nothing. The module has 8,780 lines, where it had 8,782: the groups and batches added 230, and as many went.

## What is still slow, or not known

**A join of three whole tables** took 27 s before and 19 s with batches, beside PostgreSQL's 0.75. With every change, at a load of 200, it took 27 s beside 2.7. It fetches each claim from a relay, since a million rows outgrow the memory for a hash table.
Walking one scan while the ids rise took the spike 3 s, and is the next thing to build.

**Claims' p99 on another peer** may rise by a fifth at most. That is not shown. With that peer, the relay and storage on one crowded core, it was 31, 32 and 54 ms alone, and 117, 18 and 2,008 beside the `GROUP BY`.
By processor time, each `GROUP BY` cost storage about 45 ms and the relay nothing. It needs a quiet machine.

What heavy statements cost the other nodes was then counted on the standard store, with 28,628 claims and 366,406 payments. Each ran three times, on three cores that all nodes shared.

| | Seconds | Calls to the relay | The relay's processor seconds |
| --- | --- | --- | --- |
| Nothing | 5.0 | 0 | 0.2 to 0.3 |
| `GROUP BY` of the payments | 0.5 to 1.0 | 0 | Under 0.1 |
| Every version of every claim | 2.3 to 2.5 | 0 | 0.1 to 0.2 |
| The join of three tables | 9.2 to 9.6 | 27,500 to 27,700 | 2.1 to 3.7 |

So scans cost a relay nothing, and a join asks it for every claim, open or closed, which took a fifth to a third of a core.

## The time limit

An `IN` of 45,000 constants had run for 7 s under a limit of 4. The guess was that something in H2 was quadratic in the list. It was not: 28 long statements of other shapes showed two other causes.

- **Preparing and running each had the whole limit**, and both translate the statement. Now the limit counts from a statement's first message, as in PostgreSQL.
- **H2 could not be stopped while it planned.** It tries thousands of orders of the tables, each over every condition. With 11,000 conditions, seven tables took 22 s and 91 took 75 s, under a limit of 15. Each cost that it asks of a table now checks the limit.

Varve's parser and H2's still cannot be stopped. Both seem linear in the text, which has 100,000 words at most.
`RefusalsTest` now holds such an `IN` to its limit, on a column with an index and on one without.

## A pattern for each row

In a profile of a `GROUP BY date_trunc(…)` over a million payments, `date_trunc` compiled a regular expression for each row. Without that, the query took 1.47, 1.45 and 1.37 s, against 1.58, 2.23 and 1.53, in turns on four crowded cores.
Grouping by a plain column took 0.6 s there. So each function in a query still costs a reflective call through H2 for each row. The look-up and the plain `GROUP BY` are as they were.
