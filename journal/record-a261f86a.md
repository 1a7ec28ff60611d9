# The record of a261f86a

A model that had not written the code made 20 records of clients' calls under load and faults, each once and with a new seed. They have 2,962,520 calls.
**No run lost or altered a write, saved a key twice, or gave a read a wrong answer.**

Nine runs failed. Six failed on limits of time, and three only because the harness could not plant an error.
They showed two small faults of SQL's time limit, of which one is fixed, and one needless error in a log.

Only the last four runs are of the release's product code. The others are of earlier commits of the same day.

One load ran at a time, on 10 cores, with `VARVE_JAVA_OPTS=-XX:MaxRAM=12g`, while other work kept the machine's other 22 busy. A run's check overlapped the next load, at the lowest priority.
The 10 cores were over 95% busy both times that they were looked at, each early in a run. So this machine gives the harness less room than [it asks for](../testing/promises/README.md).

## The runs

`run_rights.py` and `run_sql.py` had `--rate 150`, except in 81009. A star marks `--no-watchers`: no backups, restores, exports or tokens. "Some" means named faults of that group, mostly those that had not had a turn.
Every planted error was caught, unless the row says otherwise.

| At a261f86a | Seed | Seconds | Calls | Faults | Verdict |
| --- | --- | --- | --- | --- | --- |
| `run.py`, `writers` | 83001 | 150 | 155,815 | 7 | Passed |
| `run.py`, some `readers`* | 83002 | 150 | 165,300 | 13 | Passed. Its faults were chosen to send peers to storage and back, for C363. It had no `starve_readers` |
| `run_sql.py`, some `disks`* | 83003 | 120 | 52,152 | 9 | **14 `READ_FAILED_BETWEEN_FAULTS`, 1 `OVERDUE`** |
| `run_rights.py`, some `late`, `readers`, `members` and `clocks`* | 83004 | 120 | 52,219 | 13 | **3 `READ_FAILED_BETWEEN_FAULTS`** |

| At 43e18110, before the fix of C363 | Seed | Seconds | Calls | Faults | Verdict |
| --- | --- | --- | --- | --- | --- |
| `run.py`, some `writers` | 82001 | 170 | 177,223 | 7 | Passed |
| `run.py`, `readers`* | 82002 | 160 | 141,500 | 13 | **89 `OVERDUE`, 17 `READ_FAILED_BETWEEN_FAULTS`** |
| `run.py`, some `storage`* | 82003 | 170 | 150,855 | 10 | Passed |

| Earlier | Commit | Seed | Seconds | Calls | Faults | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `run.py`, `writers` | bdb4532d | 81001 | 300 | 279,464 | 21 | Passed |
| `run.py`, `storage` | bdb4532d | 81002 | 300 | 316,621 | 14 | **21 `OVERDUE`** |
| `run.py`, `members,late,sizes` | bdb4532d | 81003 | 200 | 201,321 | 5 | Passed |
| `run.py`, `readers`* | bdb4532d | 81004 | 240 | 267,844 | 21 | Passed. `starve_readers` had no turn |
| `run_sql.py`, `failover`*, at the default rate | bdb4532d | 81009 | 24 | 54,541 | 2 | **20 `OVERDUE`, 22 failed reads.** The checker was [unfinished](#faults-of-the-tests), and planted nothing |
| `run_sql.py`, `writers,readers`* | bdb4532d | 81013 | 120 | 53,034 | 14 | **32 `OVERDUE`** |
| `run_rights.py`, `zones`* | 2f3c84bb | 81005 | 150 | 63,112 | 7 | Passed |
| `run.py`, `disks` | 2f3c84bb | 81006 | 240 | 242,071 | 13 | No violation. **Two planted errors were missed** |
| `run.py`, `clocks,both` | 2f3c84bb | 81007 | 180 | 220,828 | 12 | Passed |
| `run.py`, `network,spoil`, with `--importing` | f57bb24e | 81008 | 150 | 188,691 | 10 | No violation. **One error could not be planted** |
| `run.py`, `failover`* | f57bb24e | 81015 | 48 | 69,539 | 4 | No violation. **Two planted errors were missed.** Writes stopped for 5.2, 5.0, 3.8 and 1.7 s |
| `run.py`, `backlog`*, with `-Dvarve.unindexedBytes=6000000` | f57bb24e | 81010 | 60 | 90,646 | 3 | Passed. 4,044 writes were `overloaded` |
| `run_values.py` | f57bb24e | 81011 | 90 | 19,744 | 12 | Passed |

`constraints_hold.py --seed 81012` ran twice. At f57bb24e it hung in its own generator, and was stopped. With that mended, all 17 of its findings held at 43e18110.

**Not run:** 12 of the 109 faults had no turn. They are `power_everywhere`, `fill_disks_in_turn`, `hang_one_disk`, `kill_storage`, `lose_storage_majority`, `lose_storage_majority_for_long`, `lose_minority_until_writes_go_on`,
`cut_keeper_then_two_empty_disks`, `restart_all_in_turn`, `replace_lost_member_and_lose_new_one`, `reset_writers_connections` and `one_storage_node_loses_packets`.
No record has CSV, a dry run, erasure, or SQL under a policy. `sql_under_faults.py` takes no seed, and was left to its lane of the CI.

### One more run

The author of C363's fix gave those 12 faults to one more run of `run.py` at a261f86a: seed 84001, 240 s, `--disks --no-watchers`. It is not in this page's other counts.
It had 290,237 calls, with no loss or wrong answer, and caught all 89 planted errors. **It failed on 4 `OVERDUE` calls,** all around `power_everywhere`, which was the load's first fault. Those were not traced.
Six of the 12 had a turn: `power_everywhere`, `cut_keeper_then_two_empty_disks`, `fill_disks_in_turn`, `lose_minority_until_writes_go_on`, `lose_storage_majority_for_long` and `restart_all_in_turn`.

## Faults of the product

| Runs | What | State |
| --- | --- | --- |
| 81009, 81013 | `statement_timeout` did not bound the wait for a moment. With a limit of 3 s, statements as of an unsettled date ended after 5 s. That is all 32 reports of 81013, and 19 of 81009 | Fixed in 9b445335. It did not recur in 83003 |
| 83003 | `statement_timeout` does not bound the wait for a log of reads whose disk hangs. A statement with a limit of 20 ms was `unavailable` after 2.0 s, when the log gave up. Reads over HTTP beside it kept their limits. `Reads.log` waits with no deadline, so only the log's own 4 s bound it | **Open** as [C365](bugs/C365-sql-waits-for-a-hung-log-of-reads.md) |
| 81002 | A stream that timed out while it waited for the log of reads was logged as an error, with a stack. Its client rightly got `timeout` | Fixed in c36d5261 |

## A want of cores

These are of the kind of [C24](bugs/C24-starved-cores.md) and C161. None was run again on more cores, so the cause rests on the evidence given.

- **`starve_readers`, 107 `OVERDUE`** in 81002 and 82002. That fault puts ten JVMs and four busy loops on one core. Both runs that had it failed.
  In 81002 the peers' logs of reads show both kinds of delay: requests lay unread for up to 7.5 s, and others ran for 7 s of a limit of 3. The longest call of 82002 took 21 s.
  The check excuses only the time for which a peer answered nobody, and these peers went on answering others.
- **17 reads were `overloaded`** in 82002, on one peer, 5 to 7 s after that fault had ended. The peer had begun to refuse as the fault ended.
  Its answered pulls still took 25 ms at the median, and the client stood still for 0.9 s. A peer that refuses aims at 10 ms, which refusals cannot bring about when other processes have the cores.
- **New processes.** Three calls of 81002 were overdue by up to 0.3 s, on a peer that had restarted 8 to 12 s before. All 17 failed reads of 83003 and 83004 were sent in the load's first 7 s, and timed out.
  Of the 14 in 83003, 13 were SQL's versions of a claim, joined to `db_tx`. In those of the reports that were read, the client itself had stood still, for up to 3 s.
- **81009** had 500 reads a second, and SQL's median was 200 to 650 ms. Its 22 failed reads, and one late call, were statements that timed out, and writes stopped for over 9 s in each failover. The later runs of that new load have the rate of `run_rights.py`.

## Faults of the tests

No limit, seed or load of `run.py` changed, and nor did `check.py`. A second model read the first three changes, and found each as strict. The runs stand as failed.

| Runs | What was wrong | Change |
| --- | --- | --- |
| 81006, 81015 | To plant `COPY_JUDGED`, the harness could choose a `refused-before` in place of a failed swap. That planted another error, which the checker reported as `FALSE_CONFLICT` | It chooses only a failed swap. Planted again in both records, every error was caught |
| 81008 | An importing database had answered no dated query from Java, so none could be made late. The same plant failed in [the record before](record-14e1d628.md) | It gives an answered query the date of its basis. Planted again, every error was caught |
| `constraints_hold.py` | Once its model had deleted every entity, it could draw no more lines for the dry run. That was reproduced with no cluster | It draws no line that leaves no entity |
| 81009 | This was the first trial of `run_sql.py`. Its model kept a colon in two constraints' values, and did not yet read SQL's rows in the log of reads. So it made 73 false reports of `ALTERED_WRITE` and 8,833 of `READ_NOT_LOGGED` | Both were mended before 81013 |

## The eleven promises

| | Promise | Verdict |
| --- | --- | --- |
| 1 | Saved means saved | Held, through loss of power, old and empty disks, and a log group that changed its size |
| 2 | One order | Held, for 23,886 answers of SQL too |
| 3 | Never older than asked | Held |
| 4 | Reads outlast the writer | Held for all but 10 of 168,149 such reads in failovers. **Those 10 were SQL, in the overloaded run 81009. Another 46 reads failed between faults** |
| 5 | Nothing changes in place | Held |
| 6 | Dates stay put | Held, under wrong clocks too |
| 7 | At most once | Held |
| 8 | Faults cost time, not truth | Held |
| 9 | Strict serializability | Held. No saved write broke a constraint, and each of 786 breaches that were refused over HTTP named a true rule and value |
| 10 | Refused means not saved | Held, and every refusal was final |
| 11 | Recovery is unattended | Held. No node exited, and the cluster was whole within 43 s of each fault's end |

**The time limit of a call did not hold,** in 163 calls. The target of 2 s for a failover was met in one of the four kills of 81015.
Sixteen restores of backups that were taken under faults agreed with their parents. The largest peer had 671 MiB resident.

[The list of promises](../testing/promises/promise-list.md) gained 17 rows, for CSV, dry runs, SQL's clients, the entity type and log groups. Most of those have tests, but no record.
No test was found for three clauses: a CSV import that goes on after a crash, a lookup of a `db/txKey` that is in flight, and Superset.
