# A record of clients' requests against the promises, at 3d000f9b

By a model that wrote none of the code. Since 0.6.0 the serial stage had been rewritten, refusals had lost their words, chains had gone, a log group's growth had been limited, and queries had a new type checker.

No run lost a write or gave a wrong answer. Two of the four failed all the same, as the table says.

The runs had ten cores and `-XX:TieredStopAtLevel=1`, one load at a time, with earlier runs' checks beside it. No seed was run twice. They are short, so each reached only some of its group's faults.
Later commits, such as the fixes of W310, C356 and C357, are not in the build that ran.

## The runs

| Seed | Command | Calls | Transactions | Result |
| --- | --- | --- | --- | --- |
| 7100001 | `run.py --faults writers --seconds 160` | 169,390 | 66,730 | Passed: no violation in 12 faults, and 96 of 96 planted errors caught |
| 7100002 | `run_rights.py --rate 150 --faults writers --seconds 160` | 66,658 | 31,404 | **Failed**, with no violation in 17 faults: 26 of 27 planted errors were caught, and the record had no call in which to plant the other |
| 7100003 | `run.py --faults sizes --seconds 120` | 189,390 | 82,567 | Passed: no violation while the group grew from three to five, shrank and grew again, and 97 of 97 planted errors caught. The stricter `COPY_JUDGED` judged 427 copies |
| 7100004 | `run.py --importing --faults storage --seconds 120` | 139,737 | 60,330 | **Failed**: one `OVERDUE` in 9 faults. 96 of 97 planted errors were caught, and the record had no call in which to plant an `OVERDUE` |

`run_values.py` was not run, for lack of time.

The error that could not be planted is "a withheld text shown". It needs a search, by the caller who sees everything, that finds a note while it is withheld. That run saved 63 withholdings, but had no such search.
So it does not show that the checker would have caught that leak. An earlier run of this load, on four crowded cores, had failed with 17 time-outs. This one had none that the checker forbids: its longest call took 4.3 s.

The faults of 7100001 were `lose_writer_until_writes_go_on`, `stutter_writers` + `kill_relay`, `lose_feed_then_both_within_takeover`, `lose_both_transactors_for_long`, `stop_writer`,
`wake_writer_after_successor_commits` + `pause_peer_for_long`, `lose_both_within_takeover` + `wake_replaced_indexer`, `writer_cannot_call_storage` and `starve_writer`.

Those of 7100002 were `stutter_writers`, `spoil_standby_files_then_lose_writer`, `isolate_writer`, `stop_writer`, `hand_over_and_lose_both` + `indexer_cut_from_storage`, `hand_over`, `wake_writer_after_successor_commits`,
`writer_deaf_to_storage` + `kill_relay`, `lose_both_within_takeover` + `stop_peer`, `starve_writer`, `lose_both_transactors` + `pause_relay`, `kill_writer` and `lose_writer_until_writes_go_on`.

Those of 7100004 were `cut_keeper_then_two_empty_disks` + `pause_peer`, `old_disk_then_writer` + `wake_replaced_indexer`, `finish_import`, `flip_segments_under_cold_readers` + `pause_relay`, and `random_one_way_cuts` + `freeze_indexers`.
Its late call was a write of 2 MB during the first of them. It got `unknown-outcome` after 5.08 s, where 5 are allowed for a limit of 3. Sent again, it was saved once.
Its peer answered few calls in the first second and a half, and a storage node was then killed. The run before was being checked on the same cores. That resembles C24, but the cause was not traced.

## Is the checker as strict as before?

| Change | Finding |
| --- | --- |
| `COPY_JUDGED` replaced `REFUSAL_DIFFERS` | **It was weaker.** It went by when a call was begun, and the load's copies are begun before the refusal and held up until after it. So it judged no call of the first two runs. It now goes by when the request left, and a planted error shows that. A separate count of those two records found 374 and 440 such copies, and each got `refused-before` |
| `refused-before` is true if any call with its attempt had a cause | Right by the manual, which lets even a first call get it when a reply is lost. But nothing bounds how often, so a peer that never told a reason would pass. Of refused requests that were sent only once over HTTP, none of 1,905 got it between faults, and 65 of 9,556 during them |
| `REFUSAL_NOT_REPEATED` is gone | Its promise went with the stored words. The finality of such a refusal is still checked |
| The made-up earlier refusal names attempt 1, not 0 | Needed, since attempt 0 is now true of a forbidden write |

## What the load does not reach

Its queries and writes are valid under the new rules: none was `invalid` in the first two runs.

- `--importing` gives no transaction a date, so it never meets the refusal of an undated write.
- It has no functions or long lists, and deletes nothing that many refs point to. The writers' counters, which the harness now prints, showed 52 turns sent back in the first run and 414 in the second. A writer's last counts are lost when it is killed.
- It has no SQL. The list of promises lacked SQL, extracts of history and the serial stage, and now has them as P266 to P272. Every test and known issue that it names exists.

So [a small record](experiments/dates-and-turns/README.md) tried the first two gaps, but for functions, with seed 7100006 for 45 s. One or both transactors were killed five times. It found no violation in 6,875 writes.
All 639 undated writes in the dated import were `invalid`, and none is in the log. The 248 dated ones and 83 changes of the schema have the instants that the manual gives.
After `--finish`, each saved write of tags, refs or codes has exactly the facts that its place in the log requires, including 64 deletions of up to 1,764 facts. No code was held twice while it was unique, and at least 79 turns were sent back.
It does not check that its conflicts were true, and it has one planted error, which was caught.
