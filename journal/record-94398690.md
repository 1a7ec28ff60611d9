# The record of 94398690 under faults

**This record is partial.** There were eleven minutes for it, so several groups of faults were not reached. No seed was run twice.
No run in the table lost a write, saved a key twice or gave a wrong answer to a read. Three of the four failed for other reasons.

Every run had ten cores, `-XX:MaxRAM=12g` and `-XX:TieredStopAtLevel=1`, and the first three had `--rate 150`. The restores and check of each shared those cores with the next.
So these runs say little about the promises of time. The minutes include the check. Every run caught all its planted errors.

| Seed | Program | Faults that ended | Calls | Minutes | Result |
| --- | --- | --- | --- | --- | --- |
| 4200001 | `run.py` | `fill_one_disk_and_lose_writer`, `power_everywhere`, `power_sets_clocks_back`, `jump_standby_clock_then_lose_writer`, `hang_writers_disk`, `jump_every_clock`, `old_disk_and_clocks_back` | 60,943 | 5.1 | Failed. One `NO_RECOVERY` and 99 `READ_FAILED_BETWEEN_FAULTS`, in an eighth fault, `resize_log_group` |
| 4200002 | `run_rights.py` | `late_retry_across_failover`, `wipe_zone`, `restart_peer_beside_stale_relay` twice, `kill_writer`, `jump_transactor_clocks`, `cut_zone`, `hand_over_and_lose_one`, `starve_relay`, `lose_both_within_takeover` twice, `late_retry_of_paused_peers` | 63,951 | 4.3 | Failed. 65 `REFUSAL_NOT_REPEATED` |
| 4200003 | `run.py` | `spoil_running_writer_files` with `starve_readers` | 27,253 | 2.9 | Failed. 65 `OVERDUE` and one `RELAY_NOT_REJOINED` |
| 4200007 | `run_values.py`, 40 s | Kills of a relay, a transactor and twice a storage node, and a pause of a peer | 8,119 | 1.0 | Passed |

- **`NO_RECOVERY`** comes, by reading, from my mixing of groups. The fault before had ended by setting the members' clocks 60 s forward, to the right time.
  The first `member add` met a loss of power. Four more, 31 to 50 s after that step, were refused: "the clock of storage-4 is 59 s ahead of every member's".
  By the manual, nodes doubt a step for a minute, through restarts too. The harness gave up sooner, so that the command then succeeds was not seen.
- **`READ_FAILED_BETWEEN_FAULTS`** is the harness's. All 99 began within 7.3 s of that loss of power, in every storage node, transactor and indexer. A fault that gives up is never recorded, so it excuses nothing.
- **`REFUSAL_NOT_REPEATED`** fits W258: in all 65, a copy of another caller's request got `refused-before`. I did not check that a fact was withheld at each.
- **`OVERDUE`** looks like C24. All 65 were during `starve_readers`, and the longest call took 19.5 s.
- **`RELAY_NOT_REJOINED`** was a late return, and not the lost folder of the last record. peer-1 left its relay while both were starved, and read through another.
  It came back by itself 41 s later, which was 35 s after the fault, where the harness allows 30. Why it waited so long is not traced, and it was not tried again.

## The groups

| | Groups |
| --- | --- |
| Had a fault | disks, both, clocks, readers, spoil; and only under a policy: writers, late, zones |
| Begun, but the log group never changed | sizes |
| Had none | storage, members, network, backlog, failover |

## The tests' changes since b4e9599d

I read these independently, and ran none.

| Test | Against before |
| --- | --- |
| `PeerOverloadTest` | Looser by under 5 ms: it demands refusals once the first read has ended, which it now bounds at 5.005 s. As strict as the manual, which passes a refusal on only after a fetch has given up on storage. Seed, rate and limits are the same |
| `RandomWritesTest` | Stricter for a read token: it alone gets 401, always, with the reason `role`. 403 was demanded and is now ruled out, as the manual changed (W285) |
| `RandomResendsTest` | As strict. `role` takes the place of `forbidden`, and must still be repeated and never saved |
| `sign-in.test.js` | As strict. It only closes each test's tabs |
| `run_values.py` | Stricter: the reason `role` must be given just for the read token |
| `FreshnessTest`, `ClientTest`, `MockPeer`, `FinalRefusalTest` | They only gain tests, and support for them. That of C331 is expected to fail |
| `OldDirectoryTest` | Looser: the test of C330 is now expected to fail, and with any exception |
| `StoredNamesTest`, `TransactionOrIdTest` | Looser, as the fixes of W277, W290 and C312 were undone. Each has a test that is expected to fail. Three parameterized tests and 25 rows are gone, and four rows are new. I did not check whether some of those gone would still pass |

## The simulation

Of seeds 1 to 10,000, 17 failed. They were later traced to C334, C336, C337 and C338. None showed a loss or a wrong answer.

| What failed | Seeds |
| --- | --- |
| The operator's commands did not finish in 30 s | 66, 886, 922, 982, 4454, 4481, 6170, 6230, 6863, 7419, 8708 |
| No word came that a node may go | 119, 8314, 8755 |
| Segments did not get three sound copies | 6219 |
| A read with a limit of 20 ms was refused | 235, 6361 |

With `--growth`, the first 920 seeds from 1 and 866 from 1,000,000 passed. `--zones` was not run.
