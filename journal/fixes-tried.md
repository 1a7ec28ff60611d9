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

## Leads

None has a number, since none was repeated with a control.

Seen:

- A set is taken as a tuple, and sorted: `#{51.5 7.4}` is saved as `[7.4 51.5]`.
- `varve transact --key` is ignored if the file has a key of its own.
- An `#inst` with no offset is saved as UTC. An empty field in a URL, as in `/v1/log?to=`, counts as absent.
- A record's enum ignores the namespace. A query's map with the keys `1` and `"1"` has one key twice in JSON.
- A Java `Float` 0.1 does not find the double 0.1, and a stored float times 1 does not match itself. `(?iu)\p{InBasicLatin}` now matches İ and ı.
- Python, naming a restored database, answers a parent's bookmark beside a bare lost number.

By reading:

- W221: a parent's put that is held up past a recovery and the child's first backup is still followed. A refused backup after `recover` may write `forks/`. A second recovery may evade the check.
- `Backup.plusRefs` ships no log while one table of refused keys has no copy.
- `restore --as-of` of an importing database may refuse a corrected date.
- `token revoke` ignores a failed first merge. A killed `rekey` leaves halves that do not match. `--salvage` ignores a folder that the cluster file does not list.
- Deleting an earlier extract, as the manual advises after a withholding, loses unchanged rows for those who read all extracts together.
- An admin's upsert of a region onto a note can hide it from both regions.
- `Returns` may hold a chain until a dead caller's timeout.
