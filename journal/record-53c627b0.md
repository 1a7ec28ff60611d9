# The record of 53c627b0

A model that had not written the code ran `testing/promises/run.py --seconds 200` once for each row, on 10 cores of a busy machine.

| Commit | Faults | Seed | Verdict |
| --- | --- | --- | --- |
| b26fa9da | `readers` | 111001 | **Failed:** one `READ_FAILED_BETWEEN_FAULTS` in 224,949 calls, 95,822 transactions and 14 faults. None of 16,130 held reads failed during a harmless fault |
| b26fa9da | `writers` | 111002 | No violation in 180,794 calls, 62,842 transactions and 7 faults. None of 60,182 held reads failed during a failover. A starved writer was replaced for being behind its load |
| 53c627b0 | `readers` | 111003 | No violation in 181,387 calls, 77,546 transactions and 10 faults. None of 23,839 held reads failed during a harmless fault |
| 53c627b0 | `storage` | 111004 | No violation in 225,375 calls, 86,243 transactions and 11 faults. None of its faults demands that reads go on. One backup failed while most of storage was down, as it may |

No run lost a write or gave a wrong answer, and each caught all 82 planted errors. Reads that no check requires to succeed, such as those of a stopped peer,
went unanswered or were refused 2,958, 5,162, 2,831 and 5,251 times.

The cores were crowded, and a run's check took one of them from the next run. In 111002 the median read took 0.1 to 0.6 s for most of the first two minutes, and recovery up to 43 s. So no run got through its group.

Not checked: faults of members, clocks, zones and packet loss; full, hung or unpowered disks; flipped bytes; starved relays; and the `late` retries of promise 10. `writers` was not repeated on 53c627b0.

In 111001, a pull on `peer-5`, which has no relay, was sent 0.6 s into the load and answered rightly after 5.7 s. For 4.8 s of that the request had not left the client.
So C24 is the likely cause, but that was not shown.

## C161 still shows

`bin/test relay-faults` ran once on b26fa9da, with 16 faults and 182,654 transactions. It reported 180 `KNOWN_BASIS_FAILED` and nothing else. The lane prints `ok`, since it expects that.
Of all 280,916 reads, 433 timed out. Nine followed the first turn to storage. The other 424 followed two of the four faults that cut `relay-2` off and lose the writer.
Both times peers turned to storage briefly, and some then left the unhurt `relay-1` because "it keeps failing reads that others answer". Why it failed them was not found.

## Making an attribute unique holds up all writes

The load makes `note/body` unique now and then. All three times in the first two runs, commits then had gaps of up to 3.6 s, for 6 to 13 s. In 111002 the writer's log puts single waits for the serial stage at up to 4.7 s.
No check judges this. The first guess was a regression, and was wrong: `writers` with seed 111002 on 0c157f71 did the same for 13 s. It fits the cost that [C32](bugs/C32-new-unique.md) left unmeasured.
That run had no violation in 168,584 calls and 9 faults, and its reads were about as slow.

## Are the changed checks as strict as at 0c157f71?

No check of a right answer or a saved write was loosened. Several bounds on time and cost were. No existing file of `testing/faults`, `testing/promises` or `testing/checks` changed, but for moves and names.

| Check | Finding |
| --- | --- |
| `SimHost.await`, `Scheduler.sleep` | Yes. A handler may await only inside an attempt, which gives up before any wait |
| The simulation's `Nemesis` | Yes. It lost `relay.valuesAt` for a while, and has it back. It adds queries, histories and spoilt relay files. It does not aim at the calls that copy a relay |
| `Question` | Yes. The same oracle, with a third of the queries kept in the peer |
| `Plant`, `TornReadTest` | Yes. `removeUnpaged` is gone from the product, so one plant moved to `remove` and one row was deleted. One plant is new |
| `RelayLossTest`, `SlowWriterTest`, `ForkedCheckpointTest` | Stricter. Three expected failures must now pass |
| `IndexRaceTest` | Yes. Its workload went from 60 changes to 180 after it failed, by its commit because the race was not played. Every assertion stands, with the one that the read was resumed |
| `RelayCacheRaceTest` | Yes. It now denies the relay its file and a copy, so that the same load is caught |
| `RetryTest` | Yes, but its wide request now retracts entities where it asserted values |
| `RelayRaceTest` | No. A failing relay is left after three reads, not one. A cached list costs no call only if the query is given as data |
| `DeadlineTest` | Both. A relay is left after three reads, not one, but those reads must now succeed |
| `RelayOverloadTest` | Both. One call may ask for news, not three. But its relay now declines a query, where it used to fail the call |
| `PreparationLimiterTest` | No. Under overload the queue must be short after 460 requests, not 110 |
| `AdmissionTest` | No. Work must be dropped 10 s after it was sent, not at its own deadline |
| `FamilyStoreTest`, `PagesTest` | No. Under 9 layers, not 6, and under 6 runs of pages, not 4 |
| `WarmUpTest` | Not the same bound. A small heap may load 24 or 48 families together, in one fetch at a time, where it fetched three at a time |
| `BackupTest` | No, in one line. It counts leftover files only among the pieces, and only after the grace period |
| `check_export.py` | Wider by design: an origin may be the key's name followed by a recovery's identity. The signature is still checked |
| `ReferredFamiliesTest` | Deleted with its class |

Of the changed tests in `testing/system`, only `TornReadTest` was read.
