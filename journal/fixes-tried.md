# Independent tries of the fixes since 0.5.0

Models that had not written the fixes each took one group for 15 to 30 minutes, on crowded cores.

| Group | Caused by a fix | Missed by a fix | Only read, or not tried |
| --- | --- | --- | --- |
| Storage | C244 | L42, S77 | L29, L32, W172, W173, C189 to C192, C235 |
| Later fixes of storage and backups | L45, C253 | | All but L42 |
| Rights | S76, C243, C245 | | W170, W199, W216, S60, S64, S66 to S68, C187, C195, C196, C211 to C215 |
| Writes | L43, W220, C247 | | L41, W174, W176, C177, C186, C193, C199, C202 to C204, C210, C228 |
| Backups | L44, W221, W222 | | L34 to L36, W211 to W213, W219, S51, S53, S58, S70, S72, S78, C225 to C227 |
| Queries | W224, C248 | W223 | W166, W196, C197, C198, C216, C219 |
| Clients and reads | C249 | C250 | W207 to W209, S54, C222, C230, C232, C234 |

The mends of S76, C243, C245, L43, W220, C247, W223, C249, C250 and C254 have had no such try. Many tests were written with their fixes, and were never seen to fail without them.

`ManualRightsTest` is a model of rights that was written from the manual by somebody who had not read the code. It agreed with the product on eight seeds.

## Changed tests

The readers judged every changed fault test as strict as before, or stricter, with these remarks.

- `ZoneNemesisTest` is back in CI, and excuses failed reads, in any number.
- `AnyRouteTest` is weaker. Its refusals rose from 341 to 391, and two seeds reach its floor of answers only by 60 further queries.
- `PolicyTest` no longer has an adjuster delete a claim and leave its payment, which is now forbidden.

`ZoneNemesisTest` failed once, at a load average of 150. The writer was slow enough to fail its health, so `can-lose` would not spare its standby's zone.

A reader agreed that no rule can tell a former group when every disk in reach is old, and that a writer can always confirm a guess at a unique value.
It agreed that withholding needs the newest rights to decide, but called that a choice for claims that move.

## The fixes after 4aad3429

Each group had 20 to 30 minutes, at load averages of 100 to 330.

| Group | Caused by a fix | Missed by a fix | Only read, or not tried |
| --- | --- | --- | --- |
| Storage | C282 | L53, W244, C280, C281 | L50, L51, W237, C234, C238, C251, C252, C259, C260, C265, C270 to C272 |
| Backups and access | C283, C284 | W247, W248, S81, S83 | L46, L47, W245, C263, C266, and a bad disk under the log of reads |
| Writes | C285, C286 | W249 to W251 | W236, W240, C177, C264, C274 |
| Queries and rights | W252, W253 | C287 | W243, W246, C262, C268, C277 |
| Reads | C288, C289 | | S80, C220, C275, C276 |

The mends of those finds have had no such try.

## The fixes after 6ee13088

Each group had 15 to 30 minutes, at load averages of 100 to 200.

| Group | Caused by a fix | Missed by a fix | Only read, or not tried |
| --- | --- | --- | --- |
| Storage | | L56, W283 | L55, W248, W261, W262, C205, C281, C294, C295, C310, C311 |
| Backups and access | | W281, W282, C317 | L54, W267, S43, S83 to S85, C290, C301 |
| Writes and rights | C313, C314 | W278 to W280 | C292 |
| Queries | W274 to W276, C315 | W277, C312, C316 | |
| Reads | | | C289, C306, C307. The try of C288 proved nothing |
| Clients | C319 | W284, W285, S90 | W272 |

The mends of those finds have had no such try. C298, C299, C303, C306 and C307 came from earlier fixes.

### Changed tests

Readers found `AnyRouteTest`, `PeerOverloadTest` and `PreparationLimiterTest` too loose at 6ee13088. Each has been tightened, and the first two were read again. These remarks stand:

- `AnyRouteTest` has 382 of its 780 queries in a class that the manual lacks, where one branch can never hold. Their 277 refusals are pinned only by count. Its model follows the manual for rows, and the code for refusals.
- `RelayRaceTest` lets a cached list that is asked as text cost one call, where it once cost none.
- One case of `FormerGroupTest` passed a node that took a former group's access list and later dropped it. It now looks at every step.
- `PreparationLimiterTest` exempts a cold writer from its bound of 200 ms. A reader found that [justified](admitted-in-writes.md#a-cold-writers-queue).
- `ManualRightsTest` and the manual were both changed to the code's reading of a renamed attribute in a rule.

They found the other changed tests as strict as before, with `export_from_bad_index.py` and the lanes. Nobody else has read the tests that the last mends changed.

## The fixes after 8d0ddb6d

Each group had 20 to 30 minutes, at load averages of 100 to 280.

| Group | Caused by a fix | Missed by a fix | Only read, or not tried |
| --- | --- | --- | --- |
| Storage and peers | C331, and backups that wait for an upgraded writer | | S91, S96, L59, C329 |
| Backups and clients | By reading, a trap in C330's fix, which was undone | | L58, S92 to S94, S97, W286 to W288, C326 |
| Writes | C332 | S99 | W273, W279, C328 |
| Queries | A peer that ran out of heap, and four changed answers. So the fixes of W277, W290 and C312 were undone | | |

The mends of S99 and C332 have had no such try.

On 8d0ddb6d, 300 of the 302 scripts that first showed bugs held. `export_from_bad_index` has a stand-in, and `wide_transaction` is among the leads.

## The fixes after e698c4ba

Each group had 10 to 30 minutes, at load averages of 100 to 250.

| Group | Caused by a fix | Missed by a fix | Only read, or not tried |
| --- | --- | --- | --- |
| Earlier fixes that had had no try | | L60, W292, W293, W295, and L59 for clients | S92, S94, S96, W279, C329 |
| Storage | | W297, C341 | C336, C338 |
| Writes | C342 | W298, W301, S104, and W292 beside 0.5.0 | |
| Backups | | W300, and then W302 | C343, and C340 with two forks |
| Queries | A wider W299, slower tests of given values, C344, and a misspelt lookup ref that was answered | W299 | |
| Clients | A needless refusal in Compare | W295 with a capital T | |

The fixes of W302 and C345, W301's second fix and W295's second have had no such try.

Readers found the changed tests as strict as before, and the simulated disk's new flip too.

On 68f39f2d, which has only C333 more than e698c4ba, 117 of 118 scripts of listed bugs held. Those of queries were not run. A control of `damage_under_page_cache` failed, and passed when it was run again. A read that mends the damage first gives that result.

A full CI on 0009610b, at load averages of up to 250, failed two lanes. In `ZoneNemesisTest` the writer took seconds to reach the log, and `can-lose` would not spare a zone. In `two-cores` the database was never created.

## CSV, the dry run, SQL's additions and the log of reads

A model that had written none of these tried e5046043 from the manual for about 20 minutes, on real processes and crowded cores. It read code only after a part's first try.

| Tried | Result |
| --- | --- |
| 14 random histories of two tables, 149 transactions each, against a model. Eight came from PostgreSQL 15's `COPY` in its time zones, and six were written as spreadsheets do. They had nine kinds of cell, equal instants, deletions and moved components | Every instant and user agreed, and so did every sixth state. Each dry run saved nothing and foretold the import's counts. A pattern of dates refuses years before 1000 |
| 54 odd files, and 70 variants of one sample | [W311](bugs/W311-csv-kept-an-emptied-value.md). A row of totals, and psql's `(2 rows)` under one column, are saved as entities |
| An import of 150,000 rows, killed after 7,336. Then a saved row was changed, and put back | Both the dry run and the import named the changed line. Each row was saved once, at its instant |
| A dry run with and without a fault, and under a policy | It saved nothing, and refused no key |
| 4,000 calls of `to_date` and `to_timestamp` in five zones, beside PostgreSQL | 1,992 agreed, and 523 failed in both. Varve alone refused 1,485. Half of the calls gave text of another shape than the pattern's, or a null pattern. None was wrong |
| 5,939 random steps of savepoints, settings and errors, beside PostgreSQL | The same values, failures and states. `RELEASE` and `ROLLBACK TO` with no transaction give 3B001, where PostgreSQL gives 25P01. The manual did not say that undoing `varve.as_of` lets a transaction take a second basis, and now does |
| The console's SQL under three roles, and a sign-out with two tabs, a held reply and Back | Nothing was shown to the wrong person |
| 30 values, read on 0.6.0 and again after an upgrade, and sought in the log of reads | Old rows are found as before. [S108](bugs/S108-whole-numbers-missing-from-the-log-of-reads.md). A value inside a tuple is found if HTTP showed it, but not if SQL did |
| Ten kinds of read, while each sync of the peer was held for 0.7 s, and then while each failed | Every reply waited, and then every one was `unavailable` |

A transaction that deletes an entity and gives it a new ref or component is saved, and leaves a ref to nothing or a part with no parent. That follows from applying rows all at once, and was left.

The fixes of W311 and S108 have had no independent try. Nor has a file that changes during its import, CSV from a pipe, a real spreadsheet program, a dry run with functions, relays or a restored database, or a loss of power under the log of reads.

## Tests that changed with the short read path

The same model read every edit of an existing test from 35644b19 to 8ca591f9, except for moves between packages and paths of the manual. It ran only those that it mended, and changed one more itself: `CommandsTest` expected the old refusal of a CSV file. Of the new `PeerCacheTest` it read little more than the names, and it did not read `TornReadTest` or the five deleted cases of `PagesTest`.

| Judged | Edits |
| --- | --- |
| Looser, and mended | `PeerOverloadTest` lost the case of a relay that answers probes and no read. It is back unchanged, with the rule that it needs. `RelayCacheRaceTest` dropped a call by a name that no longer existed. The check that dates from before a relay's restart are right went with `SharedFileTest`, and is now in `NearbyRelayTest` |
| Looser, by design | Two cases of `RelayLossTest` let a peer move to its second relay in each of ten stalls, where they allowed one move or none. A hedge that wins is now a move. They newly demand no turn to storage, and a return within 5 s. `RelayRaceTest` allows an unchanged claim one call after any write, and `NearbyRelayTest` one for each claim |
| Gone with the shared file | The rest of `SharedFileTest`, `TornReadTest`, `RelayedDbTest`, `SystemSharedMemoryTest`, five cases of `PagesTest`, a source of `LateRevocationTest`, a plant, and two faults of the record's harness. `RevokedPeerTest` now checks open connections |
| Gone with the hashes or the old calls | The old `PeerCacheTest`, a case of `RelayOverloadTest`, two of `ExchangeTest`, and `ReadLimiterTest`, whose bound `SoundSourceTest` has. The plant that replaces `IGNORING_CHANGED_KEYS` is caught |
| As strict, or stricter | `DeadlineTest` and `RelayRaceTest` read a figure 10 ms later. `FilteredViewTest`, `RandomPolicyTest`, `WholeHistoryTest`, `StampCacheTest`, `FamilyStoreTest`, `EitherPlaceTest`, SQL's `RightsTest`, and the ports to new names and classes |

The staged test of [C358](bugs/C358-zone-plant-caught-by-luck.md) is stricter than the search that it replaces: every seed must lose a segment and fail a read, and it has a control. It does not show that the random simulation of zones notices the plant, so a second test does, as the reader asked.

`ExchangeTest` now repeats a call whose line broke, which the product did for it. A trap or a figure with an unknown name does nothing in the simulation, and says nothing. Every other name of a relay's call or a deleted metric was checked against the code.

## Leads

None has a number, since none was repeated with a control.

Seen:

- One record ran on the new read path, at 3bf0d311 (`--seed 7201 --faults readers`, 355,392 calls). Its checker reported no loss or wrong answer. It reported two calls that were overdue, by 0.4 and 0.9 s, while their peer was starved of cores, so the run failed. A time limit ended it before it had tried its planted errors.
- `ZoneNemesisTest` failed once, at 7fc8a7ec, with a load of about 180 on 32 cores. For two minutes `can-lose` found no fit transactor in another zone. Commits took seconds meanwhile, and the log members' writes queued for 100 to 700 ms, so a want of cores is the likely cause.
- On separate machines, each peer made a full collection about every 200 s, of 155 ms at the median: see [5 billion facts and 500 peers](five-billion-and-five-hundred.md#why-the-slowest-were-slowest).
- With 20,000 old tokens and eight nodes on three cores, a change of tokens holds commits for 0.5 to 1.4 s. [C350](bugs/C350-old-tokens.md) has the cause.
- A busy peer's worklist threw in one run of `bin/rivals` in 21, and [its message was lost](rivals-0.7.0.md#a-query-that-failed).
- `SmallHeapTest` ran out of heap twice on very busy cores. Two uncounted copies have gone since, but the cause is not proved.
- A peer stayed off its own relay for 30 s after every node was killed: see [the record](record-6ee13088.md).
- A Java application printed nothing for 20 s after a pause through a change of the log group, in one run of three.
- On very busy cores, a peer exited beside a transaction that changed 989,000 entities. Its log was not kept. None exited in three more runs, where a heap reached 308 of 416 MiB.
- Many writes of 250 KB on a slow link brought takeovers, but so did the control, on very busy cores.
- After a loss of power everywhere, a cluster once took 110 s to be whole.
- `member list` shows a founder on an old image as voting.
- `status --json` once gave a `db` that a peer which had just started then refused, after a recovery.
- An import of EDN with a set, into a writer of 0.5.0, gave "the request does not parse".
- `extract --since X --as-of X` into a new folder repeats rows with the same `_t`, so two folders that are read together have them twice.

By reading:

- Two leads after C281 and L53 became [S96](bugs/S96-a-lost-version-hides-a-revocation.md) and [C322](bugs/C322-back-to-0.5.0-on-an-empty-disk.md).
- Those on the memo became [S97](bugs/S97-a-memo-lacks-providers-and-replacements.md).
- A peer whose clock is behind can still pass for current in its first 10 s.
- `verify` can wait five minutes for a node that falls silent.
- Under a policy, an iterator of the log may give one transaction that it had fetched, after its connection has closed.
- The files of L59, W297, W299, W300 and W302 name further cases.

## The new read path

A model that had not read the path's code wrote three checks from the manual. They ran on real processes, on three crowded cores: two relays with heaps of 256 MiB, one with a cache of 2 MiB, a peer for HTTP,
and two Java peers, one with a cache of 1 MiB. Relays were paused, killed, stopped and wiped, singly and both at once. None of the checks found a new bug.

| Check | Holds against the manual | Last runs |
| --- | --- | --- |
| `random_reads.py` | Random pulls, records, paged histories, diffs, datoms and queries, as of the newest t, a number or a date, and on values that were taken before later writes. Numbers and parts move, parts are shared, an attribute is renamed or becomes a component's, and one claim grows to 6,000 notes or 2.4 MB. Six callers read under changing conditions, paths, exceptions and withholding | About 105,000 reads in three runs at `9b4964c7` |
| `random_reads.py --racing` | Twelve threads read 24 claims that four others write and move between regions | 64,504 reads beside 21,294 transactions, at `b0c27665` |
| `caches_across_forks.py` | A recovery loses transactions that peers and relays hold, and gives their numbers again. One relay has a saved cache, and another sleeps through it with a peer. A token is revoked | At `9b4964c7` |

**The first version missed a real leak.** For about 40 minutes a relayed peer's query could miss that a part had gained an owner in another family. The code's author found that by reading, while the check passed.
Every query of the check came to a part through its claim, and ran in a relay. It now also asks of parts directly, and as data, which the peer runs. On the faulty build that gave five wrong answers in two minutes,
a hidden note shown among them, and a pull that was wrong too.

Of two faults planted in the model, rights that are 40 transactions old were found at once. Ignoring what is withheld was not found in a short run, until rights held from the first read.

- An answer under a policy passes if it fits the rights of any moment from its peer's newest t to the read's end. The model takes its facts from the log, so it does not judge writes.
- Reads that timed out are counted, and not judged: at most 16 in a run, and three in one run with no fault.
- The model agreed with the product wherever the manual is silent, so the earlier build was not run beside it.
- Not tried: a restore; a Java connection across a recovery; `with`, `Entity`, streams and search; histories and queries over HTTP under a policy; changes of cardinality or uniqueness; cycles of components; `whereCaller`; failing storage or writers.
