# Trials of 0.7.0, and of its first fixes

Models that had not written the code tried it on real processes, on one crowded machine. Each find has its own file in [bugs](bugs), or a row in the README if it is open.

## Of 0.7.0

Each took 45 to 55 minutes.

| Part | Found | Held |
| --- | --- | --- |
| A record under faults, with a checker of its own | W363 | Ten runs and about 660,000 calls had no lost write, key saved twice, false conflict, wrong answer or leak. The load was at most 200 transactions a second |
| Clients at the stated limits | W364, C414 to C417 | About 10,000 reads against a model, by every interface |
| The operator's tools | L75, L76, C418 | 3,159 writes through wipes, a replacement and killed backups; the upgrade from 0.6.0 |

Two of the ten records failed by the harness's own mistakes, two were stopped, and one reported a copy that heard its conflict again (see the leads).
One run of `run_sql.py`, seed 77101, failed with 39 time-outs and late calls, beside a second cluster on its cores. It was not run again, so the promises of time are not shown either way.

## Of the fixes

Each took 12 to 23 minutes. Every one found something, and 20 of the 41 finds were brought by the fixes.

| Fixes | Finds | Brought by the fixes |
| --- | --- | --- |
| Storage | 4 | 2: W371, C419 |
| Loading | 9 | 5 ordinary loads that were refused |
| Clients | 5 | 2: C421, C422 |
| Erasure | 6 | 1: W372 |
| Queries | 7 | 4, of which three advised a remedy that gave a wrong total |
| SQL and the console | 7 | 4: W391, C430 to C432 |
| The writer's admission | 3 | 2: C428, C429 |

Most of those came from a new refusal or limit that was wider than its cause. The kinds' tests drew bad inputs well, and ordinary ones too narrowly.

One more model tried the fixes of those finds for 20 minutes, and found L80 and W396 to W398. It did not run the second fixes of admission, or most of erasure's.

## Changed tests

The same models read the tests that the fixes changed. These were not as strict as before:

| Test | Then |
| --- | --- |
| `GuardedPaymentTest`, and `testing/promises/check.py` | Tightened. The harness has not run with the new `check.py` |
| `ReferenceTest`, and the loader's `CsvTest` | Tightened |
| `QueryComparison` | Tightened. A refusal for equal rows needs such rows, and the query must then answer for the distinct ones. Advice must keep every variable, and both readings of a refusal and the other aggregates are compared |
| `BacklogTest`, in place of `PreparationLimiterTest` | Bounded again in part. It lacks the counts of refusals, and allows a cold writer 4 s, since the old 3 s fails. See [admission](admission.md) |
| `moved_cluster_still_acknowledges.py` | It takes the manual's new first step, and now requires that retirement is what stops the old cluster |

## Leads

These were read in the code or seen once, and have no test. Those that could lose data, answer wrongly or leak come first in each list.

**Storage**

- A salvage can end earlier when a folder is added, since the journal of a member that missed a change is dropped whole. It names that journal, and how to read it. To follow it would risk a former group's history.
- A restore that 0.7.0 began from a backup with unlisted log is refused by this release, by reading. That loses nothing: the backup is untouched, and the message says to restore into a new directory.

Five leads were reproduced and fixed: [L81](bugs/L81-stopped-disks-give-a-value-that-lost.md), [L82](bugs/L82-second-restore-leaves-out-refusals.md), [S123](bugs/S123-old-folders-revocations-dropped.md), [S124](bugs/S124-two-certificates-of-one-name.md) and [C436](bugs/C436-settings-made-at-once.md).
`JoinCheck` now also names the `--as-of` that takes everything. Two are no bugs, by reading:

- Production accepts the certificates of a drill with `--credentials-from`. That option keeps the authority, and copies its key into the drill's directory.
- `verify` says "Sound" beside its note that it skipped the unique values. That check finds constraints that 0.6.0 did not keep, and no damage.

**Clients**

Three were bugs, and are fixed as W399 to W401. The two limits that were not stated are now in the manual. These are left:

- A slow stream keeps its unsaved transaction, uncounted.
- The Python client of 0.7.0 still raises attempts by itself, which only its upgrade ends.
- A copy that was sent 38 ms after its key's refusal heard that conflict again, and not `refused-before`. W376 may have been its cause. It saved nothing.

These are no bugs, by reading:

- Tried families are above 2^31, and some caches cast a family to `int`. `Screen` and the bitmaps read that as unsigned, and the others mask it, or take only saved facts.
- In a CSV of one column, nil is written as `""`, since most readers skip a blank line.
- A query with `with` and `limit` gives a `next` that is refused. Without it the answer would seem whole, and the refusal says to page by `:offset`.

**Queries and SQL**

The wrong answers are fixed with W394 and W397, and as W402 to W404. These are left, and give no wrong answer:

- Equal given rows that no result uses are refused. So are an input that meets a float and a long, and a default of `false` behind `boolean`.
- An `=` in `ON` can cost an `IN` its index.

**Loading**

Both were bugs, and are fixed as W405 and W406.

**Erasure**

- The first `find` after the upgrade reads every sealed value, unless the upgrade's sweep has, and saves no progress. Other threads now wait while it gets on.

Two leads were fixed: [C437](bugs/C437-renamed-attribute-of-steps.md) and [C438](bugs/C438-one-step-stops-a-sweep.md).
Restoring an old key store of 0.7.0 does bring back its longer grace, until `init` is run. That is no bug: those graces have no dates, so nothing tells which came later, and taking the shorter could destroy a key early.

**The writer**

- Imports beside an overload were not tried. Notes and guards on one large claim get about 150 answers a second.
- `SendWindow` opens by only 5 a second after a refusal.
- Time in storage counts toward a function's 30 s, so many slow reads could make a quick function `too-large`.
