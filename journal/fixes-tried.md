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

## Open bugs with no test

| | What happens |
| --- | --- |
| C348 | A party with 200,000 revisions makes each claim that names it take 5 to 27 ms, and its history's first page 300 |
| C349 | A scan under a policy with a condition is 40 to 75 times slower than without |
| C350 | 20,000 old tokens make `token add` quadratic, and idle nodes parse their file four times a second |
| C351 | Spark 3.5 cannot read an extract's `db_tx` if the schema was imported with no date |
| C352 | Four statements are untrue: that one line registers every metric, that a schema can be sent again after a rename, that `varve diff` lists what to undo for a whole transaction, and that facts depend on an unused attribute |
| C353 | The console's Find denies `TRUE`, `1,200.50` and `2024-3-1`, and shows raw Datalog for `-35`. Cluster calls failing nodes down. An export's advice on a withheld fact does not help |
| C354 | Two refusals of EDN do not name their cause: colour codes, and a no-break space. By reading, `VarveBackupGone` misses one of two backups |
| | A SQL `IN` of 45,000 constants overruns its time limit by 3 s. A few valid statements are refused under a misleading SQLSTATE |

## Leads

None has a number, since none was repeated with a control.

Seen:

- On two cores, 452 threads were blocked at `TimerThread`'s monitor, which nobody held. That may be the cause of C24's hangs.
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
