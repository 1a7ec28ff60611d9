# Three checks that had been loosened

Between 27db993 and 8a3900f3, three checks were changed to accept more. A model that had written none of the changes read
each against the manual. None was as strict as it could be, and all three were tightened. No seed, load or fault changed.

## The time for a Java read by date

**Loosened.** After runs reported `OVERDUE`, `check.py` gave such a read up to 6 s more, to look its date up.

**Read.** The allowance fitted the harness's application, which called `db.t()` before each read. That is a call with its
own 5 s. But applications do not call it first. Their `pull` or `query` looks the date up within its own limit, and `pull`
fetches its entity in the same step. So the allowance hid that the record never took the path that users take.

**Now.** The application asks for `t` after the read, and the allowance is deleted. The limit is that of any other read.
Two planted errors hold it: a pull by date of 7.1 s, and a query by date of 5.1 s. Deleting the allowance alone was
rejected, since it would have held two calls to the limit of one.

## The plant that never syncs

**Loosened.** `PlantedFaultTest` accepted any failure from it, where it had required a broken invariant.

**Read.** The reason given was mostly true: members that have kept nothing do not vote, so the run stalls. With the strict
rule put back and nothing else changed, 24 seeds stalled and the 25th broke `SuccessorHoldsAllCommitted`. That needs members with
empty disks to vote as founders, which is a bug that the test should not rest on. The real gap was that the simulation could not tell
a group that is stalled from one that has lost everything.

**Now.** After its last loss of power, the simulation reads the disks and checks a new invariant,
`PowerLossKeepsAllCommitted`. It reads copies in another world, so each seed's run is as it was. The plant is held to the
same rule as the others.

## The state that an HTTP conflict may rest on

**Loosened.** Both checkers let it describe any state since an earlier call with its key.

**Read.** The old rule cannot come back. A resend with the same `attempt` is promised the first refusal, whatever the
database holds by then. If the first call's outcome is unknown, its verdict can have come at any time since it was sent, so
that window is exact. But each checker allowed more than this.

| Checker | Also accepted | Now |
| --- | --- | --- |
| `Checker.java` | A stale conflict on a Java peer that had not read its own write, which was how it told Java from HTTP | Only HTTP peers may repeat |
| `Checker.java` | A window opened by any call that was not refused, even an acknowledged one | Only an unknown outcome opens it |
| `check.py` | A window opened by an earlier conflict that had met another value | The earlier conflict must be the same |

The first row has a new case in `CheckerTest`, and the third a planted error. The old checkers miss both. The second has
no test of its own.

## Reads that fail between faults

`check.py` counted these and reported nothing. They are now `READ_FAILED_BETWEEN_FAULTS`, by the same rule as during a
harmless fault. Earlier records had from 1 to 7 of them, untraced, so such runs will now fail.

Two short runs of `kill_writer` at 200 writes a second tried the changes, on a crowded machine:

| Cores | Calls | Violations |
| --- | --- | --- |
| 4, where the harness asks for 10 | 36,243 | One query timed out before the first fault, while its client stalled for 7 s. Three reads failed or were slow in the failover |
| 8 | 22,735 | None |

Two first tries at plants were wrong. One added faults around its failed read, and those excused a real failure. The
other needed an acknowledged first swap of one register, which a record need not have.

## The failover on two cores

`failover_on_two_cores.py` is expected to fail, and so could not fail CI at all. Worse, a trial in which no standby took
over threw before the record was audited. Now that trial restores the writer and ends the run, and the audit follows. Any
finding but a failed read fails CI, as does a wrong subscription or a missing audit. The script is no longer cut off at
480 s, since that too skipped the audit. The first such run took 300 s: no standby took over in one trial, 2,074 reads
failed, and nothing was lost or wrong.

## The conflicts of numbered attempts

The simulation judged each from when its request was made. So a stale conflict passed if a new attempt got it, or if only
`unavailable` had come before. It is now judged from that attempt's first call that was refused or is in doubt.

Seeds 1 to 60 pass, with 3,524 conflicts and 480 refused writes sent anew. A writer that was changed to give a new attempt
the old refusal fails 8 of 9 seeds, and failed none under the old check. A first try at that plant did nothing, since it
repeated the old refusal only where the rules refused anyway.

## The ordered import

The harness gave every import `--any-order`, since the default kind no longer saves a pipe as it comes. That kind now runs
beside the other, with the same checks. Its pipe ends as the next fault is due, or after 30 s.

Killing it up to 2 s after that was too soon on starved cores: the killed runs had saved nothing. It is now killed once a
peer shows its first new transaction, though it may have finished by then.

Two records of one `kill_writer` each ran on 3 cores, where the harness asks for 10, at 30 writes a second. Neither found a
wrong import, and neither passed. Queries timed out outside the fault, 1 and 10 times, and the records were too thin for 2
and 14 of the 74 plants.
