# SQL, tried from its manual alone

SQL promises PostgreSQL's answer or a refusal, under the caller's rights. It was tried by a model that read the manual and none of SQL's source or tests, on real processes,
with psql 15, JDBC 42.7.13 and libpq. The machine was heavily loaded, so no time here is a measurement.

## The model

[`sql_against_postgres.py`](../testing/checks/sql_against_postgres.py) has two references, since an extract shares its tables' code with SQL and could share its mistakes.
A record of what was written gives each role's tables, as of any moment and with their history. PostgreSQL, loaded from extracts, gives the answers to random queries.

- Queries are built from typed forms, so nearly all are valid. Each has one right answer: a limit sorts by every column, and a window that counts rows sorts by their keys.
- 1.0 and 1.00 are equal, and a group may show either. Comparing by value would have missed a wrong number of decimal places. So the text is compared, and a query rounds wherever it may keep either.
- An overflow or a division by zero on one side alone is excused, since plans differ. That could hide a missing error, so those cases were read with `--verbose`.
- Every transaction is dated, the policy's too, so no answer depends on the clock.

Seeds 4 to 9 ran on the mended engine. All 8,434 tables equalled the record. Of 60,000 queries, 40,056 agreed on rows and 18,492 on none, 1,104 failed or were refused on both sides,
238 were refused by Varve alone, and 87 failed on one side. Four disagreed, all by the year 10000 below. The few others had too many rows to compare.

## What was found

| Find | How | Outcome |
| --- | --- | --- |
| `SELECT count(*), count(*) OVER () FROM claim HAVING count(*) = 3` gave a row of zeros. With `rank()` or `DISTINCT ON` it was an internal error | The model, first seed | Fixed |
| `lag` and `lead` of a constant NULL ignored their default | The model, once in 12,000 queries | Fixed |
| A sum of floats overflowed to infinity, and `to_char` of an empty pattern was not NULL | Written cases | Fixed |
| A statement of 2 KB ended its peer for want of memory, and ignored its timeout. `CASE x WHEN` and `BETWEEN` repeat their operand, so 24 to 35 nested levels doubled it each time | Written cases | Refused now |
| The manual's sample of 25 claims ran out of memory on 300,000 rows, since `ORDER BY` kept them all | Written cases | Fixed |
| A portal over `now()` failed after any write, for a caller whose rule has a condition | JDBC | Fixed |
| The manual's first examples gave no rows on the demo | psql | Fixed |
| `to_char(date '9999-12-31' + 1, 'YYYY')` gives `+10000`, where PostgreSQL gives `10000` | The model, four times in 60,000 queries | Mended after the trial, with a recorded case |
| Zones before 1970, sums of floats that cancel, and a few statements that PostgreSQL refuses | Written cases | Stated in the manual |
| A window in the order of `DISTINCT ON`, a date of before year 1 or after 9999 read from text, and `'abc'::bytea` are refused with codes that blame the caller | The model | `0A000` now, as is any text that PostgreSQL might read and Varve does not. A parser of a part of the grammar cannot tell a mistake from the rest of it, so `42601` now says that it may be either. `RefusalsTest` holds 110 odd statements that PostgreSQL accepts to this |
| `IN` with 45,000 constants takes 7 s of processor time on 20 rows, and overran a timeout of 4 s by 3. With 5,000 it takes 0.16 s | Written cases | [Mended later](sql-speed.md#the-time-limit) |

## What held

These were scripts for the occasion, and are not in the build.

- **Rights.** Eleven tables, now, as of a past moment and with history, showed no hidden value to a role with a condition and exceptions, or to one with no rule. Nor did counts, look-ups by a hidden value or id, failing casts, or the refusals that a hidden fact causes for others.
- **Statements that live on.** A prepared statement, an open transaction and two open portals were each used again after a withholding, a move to another region, a note becoming medical, a new policy, a rename out of a rule and a revocation.
  Each left out what had become hidden, or failed. One portal gave a further row 0.3 s after a rename through another peer. Once the peer had reached the rename it never did, in five tries, so that was the peer's lag.
- **A restore.** Old tokens were refused, a withheld fact stayed withheld, and ten mixes of `varve.as_of`, `varve.at_least` and `varve.db` were answered or refused just as over HTTP.
- **The log of reads** had each query looked for, failed ones too, and found a value that only an error had shown.
- **Faults.** Writers, both peers, storage nodes and the relay were killed or paused during 669 writes. All 238 answers on two peers agreed with the acknowledged writes.
  With storage gone, a scan of 300,000 partly cached rows ended as `unavailable`.
- **Limits.** About 100 huge, deep or costly statements, 50 of them at once, cancelling and hanging up. Apart from the two above, the peer stayed up and answered every HTTP request.

Not tried: TLS off loopback, a provider's tokens, expiry, binary parameters beyond JDBC's defaults, malformed messages, 200 connections, partitions, and speed.

## A third try

The [second](constraints-and-sql-tried.md) had found a wrong answer, so another model that had not written the code tried what neither generator draws. It read SQL's source only to see the fixes.
These were scripts for the occasion, beside PostgreSQL 15 on real processes. **They found two wrong answers, both now fixed, and no leak.**

| Tried | Outcome |
| --- | --- |
| About 560 written queries: precedence, which of two things a name means, untyped literals, parentheses, frames at their edges, text forms, odd zones | [W315](bugs/W315-clauses-after-parentheses.md) and [W316](bugs/W316-in-converted-its-value.md) |
| 38,000 random queries of nested joins, subqueries three deep, `WITH` and sets. A quarter had tables large enough for a join to turn to its hash table | No difference. About 110 were refused or met a limit |
| 1,026 joins, sets and groups on keys of two types | No difference |
| The old model with seeds 7101 to 7103, and `sql_in_batches.py` with 4107 | No difference in 15,600 queries |
| JDBC: 35 statements with 43 values each, in five modes of the driver, 22,000 runs | Only the manual's differences, such as a float's sum and its negative zero |
| Three histories with renames, changes of index and cardinality, and withholding, for five roles at three moments | 5,700 look-ups and joins equalled scans. `AS OF`, `ALL` and `varve.as_of` agreed, and each role's cells were its facts over HTTP |
| Savepoints, portals and prepared statements, across changes of basis, schema and rights | As the manual says |
| psqlODBC through pyodbc, in 8 set-ups | All 15 statements were PostgreSQL's. `UseDeclareFetch` is refused, as `DECLARE` is |
| Superset 4.1.2: 31 charts' data, with every grain of time | All PostgreSQL's. SQL Lab refuses `FOR SYSTEM_TIME` unless the connection allows DML, which the manual now says |
| The four reports on the demo, in two zones | PostgreSQL's, byte for byte |

The random queries missed both bugs, since they put each clause in its usual place and seldom drew a `real`. As with W314, written cases found them.

**W316's first fix was not whole.** It followed PostgreSQL's rule for which items count as constants, and differed for a column inside `OVER` and for a subquery that is a group's key.
The second refuses the mixes in which that rule matters. After it, 9,000 random mixes of types in `IN`, `CASE`, `BETWEEN` and sets gave no wrong answer, and 1,370 refusals.
The same model then tried 122 new written queries, 9,000 nested ones and the old generator's seed 7104, and found nothing. No other model has tried SQL since the fixes.

These differences were left, since no report would meet them:

- `right('abc', -2147483648)` is empty, where PostgreSQL overflows and gives `abc`.
- An interval times a number over 2^53 is exact, where PostgreSQL rounds.
- The least floats are written with one more digit, as `4.9e-324` for `5e-324`.
- An attribute such as `k/*from-t` gets the column `_from_t`, so a history has that name twice.

Not tried: TLS off loopback, a provider's tokens, and partitions.
