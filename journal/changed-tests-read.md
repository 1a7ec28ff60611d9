# The changed tests, read

A changed fault test must be as strict as before, for all that the product still has. A model that wrote neither the code nor the tests
read the diffs, and not only the authors' lists. Two checks had less reach than they should, and both are mended. Neither hid a bug that we saw.

## What was mended

**Nothing raced the saving of a family.** `TornReadTest` went with the relay's shared file, rightly: no other process reads a relay's memory now.
But the relay's own threads still read pages that may be reused, and `FamilyStore` looks again after a copy in three places.
Each look was removed in turn, and `FamilyStoreTest.readersNeverSeeAPageThatWasReused` was run three times:

| Look removed | Runs that failed, before | Now |
| --- | --- | --- |
| None | 0 | 0 |
| After copying layers for a reply | 3 | Not run again |
| After copying a directory or a first member | 3 | Not run again |
| After copying a family for the saved cache, or for another relay | **0** | 3 |

The test's readers now take that third way too. The product passes.

**`cold_relays.py` no longer asked that relays get warm.** It became stricter in three ways: twice the load, no failed read, and normal within 60 s for 180.
But it would have passed a relay that never finished loading. It asks again for warmth within 180 s. It needs 32 cores and was not run; it is expected to fail (C157).

## From a97992f5 to fe8a2f5f

| Test | Change | Verdict |
| --- | --- | --- |
| `RelayOverloadTest`, `reads_while_relays_fail.py`, `shedding_never_ends.py` | None, though shedding was rewritten | As strict |
| `PeerOverloadTest` | One loop became a helper, with the same 128 threads and 14 s. Two new tests | Stricter |
| `RelayLossTest`, `SoundSourceTest`, `LoadBalancerTest`, `RelaysTest` | Their stand-in relays say that they are not filling | As strict: that is the value that excuses nothing |
| `RelayRestartTest`, and the race of a load in `RelayCacheRaceTest` | Calls are named by their constants | As strict again. The old names had gone stale, so the traps caught nothing |
| `RelayCacheRaceTest`, a long claim | A read as of the 21st note of 100 may get 42 notes, for 36. It gets 40 | Looser, with a reason: layers double, and smaller entries moved their ends. It injects no fault, and still fails if the whole claim is sent |
| `DutyCycleTest`, and a row of `AdmissionTest` | Deleted, since a relay that fills its cache no longer refuses calls | The new case holds it to its places, and to finishing all of 2,000 |
| `ColdJoinTest` | Exactly 40 searches, for 20 | The early fetch is gone. That no closed claim is read is asserted as before |
| `CompiledUnitsTest` | A row went with its method | The call that takes its place as a barrier has no row |
| `UniqueCompositeTest` | The turn refuses, where it asked for another survey | As strict: the write is still not saved |
| SQL's `RefusalsTest` | One interrupt, for a loop of cancels | Stricter |
| `ExtremeNumbersTest`, and the comparison with Datomic | The mean of decimals is a decimal | As strict. It is worked out from Datomic's values |
| Tests of segments and the transactor, `Setup`, `ShrunkCluster` | Settings are made through `Parts` | The same values, compared with the deleted methods |
| The rest | Arguments, names and new cases | As strict |

Since stale names had disarmed traps, and a figure that does not exist reads as 0, the names of calls and metrics that tests spell out were searched for in the main source.
No other stale one was found in a test.

## From 2f0ff918 to 35644b19

| Test | Change | Verdict |
| --- | --- | --- |
| The log's `Nemesis`, `Rig` and `MembershipSimulationTest` | A change of members that is refused as `invalid` is then made as 0.6.0 made it | The same groups meet the same faults. A needless refusal would now pass here, but `GrowthLimitTest` requires that the steps it lists are accepted. One new test |
| The simulation's `Model` | None, in sum: a loosening was undone | As strict |
| `Writers` and `Write` | `refused-before` needs no conflict as its cause if a peer without the admin role had sent that change of the schema, at that attempt or a higher one | As strict: such a copy used to get `forbidden`. A call with no attempt may never get it |
| The simulation's `Rig` | No peer writes as 0.5.0 did | Those calls are gone |
| `slow_newcomer.py` | The newcomer joins three members, for one. All are paused | As strict. One member can no longer grow |
| `host_on_an_old_image.py` | The group grows by the old rule. Two new expectations | Stricter |
| `rolling_upgrade.py` | It starts from 0.6.0, and a failed page of the log is an error | As strict |
| `check.py`, `plant.py` and `run.py` of the promises | `COPY_JUDGED` replaces the two rules for a refusal's words. Two more planted errors, and one more figure | As strict: `refused-before` needs an earlier call with a true cause, and the refusal must be final |

## From 35644b19 to a97992f5

The five deleted cases of `PagesTest` tried a shared file: emptied, in a full folder, or with a full table. None of that is left. The sixth is unchanged.
`TornReadTest` is above.

## The list of promises

| Promise | Against the manual |
| --- | --- |
| P145 | Stale. A starved peer waits up to four times as long, and not by eight times its timers' lateness. Rewritten |
| P189 | Stale. Its 150 ms, 2 s after delays and 2.5 s if idle are no longer stated. It now gives the manual's rules for a silent relay and one that is behind |
| P188, P197 | A relay that fills its cache makes no call late, and refuses none. Both now say so |
| P261 | It was about the shared file, and is withdrawn |

## New seeds

At 9b1aa3ae, seeds 30001 to 31500, and 32001 to 32400 with `--zones`, broke no invariant. None ran with `--growth`.
The import's wider window was taken back after that commit, so these seeds did not run that change.

## From bdb4532d to e20c2821

| Test | Change | Verdict |
| --- | --- | --- |
| `plant.py` | A judged copy is planted only on a failed swap, and a late query gets the date of its basis | As strict. Each must still be reported by its own name, and the checker is unchanged |
| `beside.py`, `record.py`, `workload.py` | They serve SQL's record too | The same for every other call |
| `constraints_hold.py` | Its input keeps at least one entity | As strict. Its generator could not end otherwise |
| The peer's `FreshnessTest` | It has a log member to ask, and is no longer expected to fail | It now calls the fix itself, so it is the simulation's new case that shows a starting peer doing so |
| `StampCacheTest` | Six sizes for one, the old among them | Stricter |
| `SealTest` | More erasures across a restore, and more ways into the log | Stricter |
| `ClusterFixtureTest` | 0.7.0's fixture must have no words of refusals. A restored cluster's recorded errors are compared too | As strict for the older fixtures |
| `like-postgres.txt` | Three of W316's first cases are gone | Those forms are now refused, which `RefusalsTest` holds |

The changes themselves were tried on real processes:

| Change | Outcome |
| --- | --- |
| A relay loads its stamps in long scans | 13,483 pulls by date and 673 histories were right, while it loaded 300,000 after each of three kills |
| A relay's fixed heap | It starts with a smaller `-Xmx` or `-Xms`, and takes what those say |
| A slow writer hands its backlog on | With the writer in `-Xint`, 1,885 swaps from 48 clients were each saved once, in order |
| A peer that starts with no writer (C331) | It went from starting to healthy, and was never called stale |
| A restored key store (S110) | Nobody was revived, in seven histories of erasing, cancelling and holding. A `Seal` on a user's view did revive them, since the view hides the steps. It is now refused, which was tried too. One whose erasure was cancelled after the backup reads as erased until a sweep |
| Tokens are not scanned again (C350) | A revocation took effect at once, on a peer that had been paused too, and after a restart |
| SQL's time limit ends its wait for a moment | It did, with the writer down |
| A peer keeps storage open while a read waits (C363) | In eight rounds the relay was paused, then all storage, and the relay came back first. Of 966 reads none was wrong, two timed out in a pause, and every one that waited ended within 0.3 s of storage's return. The earlier build was not run, so this may not reach the bug |
