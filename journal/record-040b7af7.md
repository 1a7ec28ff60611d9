# The record of 040b7af7

A model that had not written the code ran `testing/promises/run.py --seconds 200` once for each row, on 14 cores of a busy machine.

| Faults | Seed | Verdict |
| --- | --- | --- |
| `writers` | 101001 | No violation in 196,867 calls, 73,993 transactions and 19 faults. All 82 planted errors were caught |
| `storage` | 101002 | **Failed:** one `READ_FAILED_IN_FAULT` in 235,031 calls. No write was lost and no answer was wrong. All 82 planted errors were caught |

The failed read was a query at a held basis on `peer-4`, which timed out after 3 s. It was sent 20 s into the load, just after `storage-1` had stopped
for a restart. Its client stalled for 1.4 s meanwhile, and the first run's checks shared the cores. So C24 is the likely cause, but that was not shown.

The second run reached only five faults, since `restart_all_in_turn` took 162 s. No faults of members, disks, clocks or zones ran.

In the first run, four of the seven ordered imports that were to be killed had already finished. The other three were cut part-way, and went on rightly.

## Are the changed checks as strict as at 8a3900f3?

| Check | Finding |
| --- | --- |
| The simulation's `Write` and `Writers` | Yes. A repeat of a numbered attempt may be told its earlier conflict, and a refused attempt may never be saved |
| The harness's `importer.py`, `run.py` and `lab.py` | The same judge, for both kinds of import. Fewer kills land inside an ordered import |
| `failover_on_two_cores.py` | Stricter. A cluster that never begins its load still counts as C24, whatever the cause |
| `restored_import_dates.py` | Yes. It names the new database, so only the date can explain `lost-history` |
| `EmptyAnswersTest`, `ComputedValuesTest` | Yes. Errors became exact answers |
| `AnyRouteTest` | No. Of its 600 queries, which mix types on purpose, 340 are now refused for that, and 198 of those had a right answer with rows. Its oracle does not predict the refusals, so their number is pinned |
| `GivenValuesTest` | No. Three cases that are now refused were deleted, and so was the round trip through a scratch file |
