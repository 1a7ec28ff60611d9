# SQL's engine

## The problem

Auditors know SQL and not Datalog. A spike had chosen H2 over Calcite and DuckDB, because it is exact, small and quick to plan. Of 68 probes, H2 had refused 5 and silently differed from PostgreSQL on 3.
The rule was to agree with PostgreSQL or refuse, within limits of time and memory, and all of SQL was estimated at 4,500 lines.

## Options

| Option | Why, or why not |
| --- | --- |
| Give H2 the caller's text, with an allow-list of words | Not built. Most differences depend on types, which words do not show: date minus date, a quotient's places, `avg`, an integer's overflow, and each result's name and type. H2 has no limit of memory either |
| Walk H2's own tree | Not built. It refuses PostgreSQL's spellings, such as `interval '1 month'`, and folds constants by its own rules while it parses and plans |
| JSqlParser in front of H2 | Not built. Each clause that it accepts and the translation overlooks would be a wrong answer, so every field of its tree needs a refusal. That was judged about as long as a parser of the subset |
| **A parser and type checker of PostgreSQL's subset, in front of H2** | Built |
| That, with operators of our own and no H2 | Not built. See the end |

H2 is left with joins, windows, sets and the logic of NULL. It also grouped and sorted, [until that was timed](sql-speed.md#what-each-change-gained). It sees six types, and a date is a number to it. Each constant and function is a numbered call back into the run, so no caller's text reaches it,
and its functions for files and Java have no name that a caller could write. Each run plans anew on tables of its own, which removes the spike's leak: H2 repeating a prepared statement's last result for another viewer.

**The estimate was wrong.** The engine alone is about 5,600 lines: 1,100 to parse, 1,600 to check and translate, 1,200 for PostgreSQL's functions and text forms, and the rest for tables, limits and H2.

## What the comparison found

A generator made typed queries over 200 claims with awkward values. Each ran here and on PostgreSQL 15, and names, types and rows were compared. It is in `experiments/sql-comparison`.
The functions, written from PostgreSQL's rules, differed only in a float's last digit. The wrong answers were all H2's (2.5.252), in the little that it still does:

| H2 | Effect | Remedy |
| --- | --- | --- |
| Looks a column up for `= ALL`, as for `IN` | Rows were lost when the subquery was empty | The operand is hidden behind a call |
| Caches a correlated subquery whose outer column is only in an outer join's `ON` | Rows got an earlier row's answer | Such a subquery is a statement of its own, with parameters. That also ended errors for an outer column in `HAVING` |
| Gives all long expressions one name, and matches `GROUP BY` by name | It grouped by the wrong expression, which showed as an error | Each result has an alias |
| Keeps no state for an aggregate whose `FILTER` the first group fails | An exception | `CASE` in the argument |
| Forgets the type of a constant NULL | `sum` was refused | The argument goes through a call |
| Refuses `DISTINCT ON` with an order that is not in the results | A refusal | `row_number` |

The first generator had no joins inside subqueries, and missed the second row. It was found by asking what H2's cache looks at, and writing a generator for that.
Then 6,184 new queries gave the same rows in 5,987 cases, and the same error in 158. Of the rest, 32 were refused, mostly at a limit of 2 s, and 2 had another error than PostgreSQL's.
3 differed as the manual says that they may, in a float's last digit or in showing 1.0 for 1.00. The last 2 showed that H2 takes a `CASE` of NULLs for text, which is mended.

An independent model, written from the manual, found three more that both generators had missed. A window brought back the one group that `HAVING` had removed, a sum of doubles overflowed to infinity with no error, and `lead` of a constant NULL lost its default.
`LikePostgresTest` keeps about 200 written queries with PostgreSQL's answers, so the tests need no PostgreSQL.

## Limits

H2 holds results, groups and windows in the heap, and counts nothing. Watching the heap was rejected, since a peer's caches fill it by design and a refusal would depend on the collector.
So the translation puts a counting call wherever H2 keeps something. In a heap of 512 MB, 43 hostile statements all ended in an answer or a refusal. They, the tests and a reading of the code showed three holes, now closed:

- H2 cannot be stopped inside a window's frame. A frame of 2,001 rows ran for 9 s under a limit of 4 s. Such work is now counted ahead, and `last_value` over ties, which is quadratic, is refused.
- An index for each of 1,600 columns took memory by their square. Only columns that are equated get one, 16 at most.
- `IN` on a column with no index built a hash table of the whole table. It now scans.

The independent model found two more. `CASE` and `BETWEEN` repeat their operand, so 35 levels of them filled the heap before anything was counted. The parser now counts the repeats.
And H2 keeps every row for `ORDER BY … LIMIT 25`, so the manual's sample failed on 300,000 rows. A heap of the first rows now does that.

An answer is made whole before its first row. That costs memory, but no error follows a part of an answer, and an open portal holds no scan.

## Speed

Nothing has been tuned. The store has 100,000 claims in 262,000 versions, and 809,000 payments. Times are of an embedded peer, with parsing and planning, and are the range of three runs on four cores of a busy machine.
PostgreSQL's are of one run through psql, on tables loaded from `varve extract --history`, with no indexes. The four reports' outputs were the same, byte for byte.

| Query | Varve | PostgreSQL 15 |
| --- | --- | --- |
| A look-up by number | 0.12 to 0.67 ms | |
| One claim's join of three tables | 0.21 to 0.52 ms | |
| `count(*)` of the payments | 0.8 to 1.6 s | |
| `GROUP BY` of the payments | 1.8 to 2.1 s | |
| That, over three tables | 7.3 to 10.1 s | |
| Eight quarter ends | 3.0 to 3.4 s | 1.5 s |
| The triangle | 10.7 to 11.7 s | 2.0 s |
| Reserve changes over 50%, 94,000 rows | 6.1 to 10.9 s | 0.9 s |
| A sample of 25 | 0.5 to 0.7 s | 0.2 s |

The history's extract took 6.2 s, and a plain one 3.4 s.

H2 joins only by look-ups, and no table's size is known. So after 100 look-ups, each also reads 16 rows of a scan into a hash table, until that is whole or memory is short. Its gain was not measured by itself.
The spike's walk along rising ids was quicker on the three tables, at about 3 s, but serves only that order.

## What is left of H2's case

About 600 lines serve only to drive H2 and count its memory, and the faults above were in it. Operators of our own might take 800, and would bring `FULL JOIN`, `ROLLUP`, exact accounting and no reflective call for each value.
Both figures are estimates. If speed needs a redesign, try that first: the parser, the types, the functions and the tests would stay.
