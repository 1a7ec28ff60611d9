# What became of the faults that were admitted in writes

| Row | Fault | Outcome |
| --- | --- | --- |
| D4 | Refused keys of silent keepers were deleted after a recovery | Fixed as [L41](bugs/L41-refusals-of-silent-keepers.md). While every copy of such a table is silent, its keys are still not known |
| G12 | Refused values outlived their time | Fixed as [S71](bugs/S71-refused-values-outlived-their-time.md), but for files that a member has given up |
| H5 | An old standby stopped writes after the first date | Fixed as [C210](bugs/C210-date-beside-an-old-standby.md), but for an old node that is down just then |
| H12 | A cold writer left outcomes unknown | Fixed for queued requests, as [C273](bugs/C273-refused-after-the-deadline.md) |
| H15 | A slow writer with few large requests stayed | Fixed as [C274](bugs/C274-slow-writer-with-few-large-requests.md) |
| B7 | A slow commit's line had a negative time | `SlowAnswersTest` covers a request that is prepared as it arrives. By reading, each stage's time is now taken after the one before |
| B7 | Exports lack `"policy": true` | No fault. That field warns of absent facts, and an export with a hidden fact is `forbidden` |
| B2 | A resend lost its first reason | Fixed as [C186](bugs/C186-refusal-expires-early.md) and [W257](bugs/W257-refusal-repeated-in-other-words.md), of which one case is open after a failed attempt |
| H10 | Writes are `unavailable` if every copy of a segment of refused keys is lost | It is past the assumed faults, and no fix can do without a fork. A salvage gives the table up with one |

## A lost segment of refused keys

That segment was the only record of which keys were refused, and up to which attempt. A late copy of a refused request and a new request then look the same, so a writer that saves one saves the other.
It must refuse both until a copy is back, as it does. A command that gives the table up would only let an operator accept that a refused payment may commit, unless it also forked the database.

A reader held that this pair would keep promise 10. It exists, as `backup --salvage` and `restore`, and was run once on real processes. After 3,200 refusals the only copy of their table was deleted.
A new write was `unavailable`, and a late copy got no verdict. The salvage named the table and kept all five transactions. The restored cluster saved a new write, and the late copy was `lost-history`.

No writer may do that unattended, since a fork turns every application away until it names the new database.

## Tests that had been loosened

| Test | Outcome |
| --- | --- |
| `PreparationLimiterTest` | Its cases of 0eddef55 are unchanged. A cold writer is exempt from their bound of 200 ms, and a further case holds it to 3 s. See below |
| `EffortTest` | Both cases of 0eddef55 are there, with their bound of 20 facts. Twelve attributes together may read 20 each |
| The rivals' warm-up | It has 1,000 writes in flight again. A new store took them all, in one run on three crowded cores |

### A cold writer's queue

Holding a cold writer to 200 ms too was tried, and undone, because it brought [C158](cold-writer-catches-up.md) back. Those whom it refuses come again, and refusing them takes the writer's time.
These are three alternated runs of `cold_writer.py --facts 115000000 --peers 12 --round-trip 2 --ramp 20`, on an idle 32-core machine. The second build also had the fixes of W250, W255 to W258, C177, C286 and C292.

| Queue | Failed first tries of 210,000 | Worst 10 s after 30 s, tx/s | The check |
| --- | --- | --- | --- |
| 3 s, at 6ee13088 | 7,589; 9,308; 8,591 | 3,000 in each | Passed |
| 200 ms, at 4a057b08 | 78,368; 83,492; 82,354 | 2,149; 1,752; 2,101 | Failed |
