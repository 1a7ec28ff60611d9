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
- The simulation's faults aim at `tx.send`, and no longer at the `tx.offer` of 0.5.0's peers.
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

The readers found these tests looser than they should be:

- `AnyRouteTest` lost its exact counts, and accepts an answer to a query that its model calls a mistake. Plans and queries share one random stream, and the model changed with the product.
- The two tests that replace one of `PeerOverloadTest` allow twice the calls to relays, bound no calls to storage, and leave two seconds unchecked.
- `PreparationLimiterTest` still lets a cold writer queue for 3 s.

Nobody else has read the changes to `SteadyClockTest`, `RevocationsTest`, `TakenPortTest`, `RepairTest`, `WorkersTest`, `WriterClientRaceTest`, `CallsTest`, one case of `FormerGroupTest`, or the plant `BELIEVING_A_HUNG_MEMBER`.

## Leads

None has a number, since none was repeated with a control.

Seen:

- A Java application printed nothing for 20 s after a pause through a change of the log group, in one run of three.
- The list `[7.0 "2024-03-01"]` in an optional filter on a keyword gives no rows, where it was refused. `(string? ?x)` as a switch holds for a date's text and not for a long's.
- `credentials --replace` ended as `unavailable`, because a peer that was already revoked had not confirmed.
- Salvage does not combine two journals that are damaged in different places.
- Many writes of 250 KB on a slow link brought takeovers, but so did the control, on very busy cores.
- Python, naming a restored database, answers a parent's bookmark beside a bare lost number.

By reading:

- A backup takes in unsigned readmissions, which a restore then signs. `--credentials-from` a directory of 0.5.0 gives peers that check no signatures.
- A salvage with no journal ignores whole tables of refused keys, and may take an importing database for a live one. One unreadable sector fails a salvage.
- A backup whose clock is over six hours fast deletes pieces that a running restore needs. An interrupted backup of 0.5.0 may look like a gap.
- An inquiry with `attempt: -1` clears a key from the writer's `Returns`. `SlowWriterDetector` counts a write that was refused for its deadline as served.
- A refusal of over 4 KiB, or one whose secret was lost in a failover, is repeated in other words.
- A cold relay's first refusal sends a read to storage for good. Late in a long read, every call of over 15 ms also goes to storage.
- `BlockServer.awaitRoom` holds a disk thread.
- A peer reads `revoked-tokens` on its network thread. Python's `datoms` gives up if a run of hidden facts outlasts its timeout.
