# Trials of the fixes and changes after 009f7bfda

Four models that had not written the code tried it on real processes, on one crowded machine, for 15 to 27 minutes each.
Each find has its own file in [bugs](bugs), or a row in the README if it is open. The fixes of these finds have had no independent try.

| Part | Finds | Brought by the changes | Held |
| --- | --- | --- | --- |
| Totals, imports, CSV and SQL's basis | 6, all wrong answers or writes | 2: W407, W408 | About 150 totals on three builds. Eight reports took 0.8 to 1.3 times as long |
| Erasure, restores and access | 2 leaks and a stall | The stall, C439 | A key store that three releases shared, with about 20,000 people |
| The writer | 3 needless refusals | All, but for part of one | Specs, functions, guards and deletions that raced; steps of clocks; overload |
| The peer's cache, shared fetches and the walker | 1 stall | C443 | 1.4 million rows against a model, and 20,000 random pulls against 0.7.0 |

The simulation found one more, C442, which the shared fetches had brought.

Only read: L81, L82, C436 to C438, W399, W400, the log's trimmed files, the lease under a stuck stage, and rights and withholdings beside kept preparations.

## A short record

`run.py --seed 20201 --faults writers,storage --side --csv --seconds 170` ran once, at 36c4755b7, on 18 shared cores. It had 215,208 calls and 12 faults, and **it failed.**
No write was lost and no answer was wrong, and all 101 planted errors were caught. But one peer exited, and 98 of its calls were late.

The harness ended that peer. It had `jcmd Thread.dump_to_file` dump a late peer's threads, and Temurin 25.0.3 crashed in that command, in `GetThreadSnapshotClosure::do_thread`.
It no longer does that while the load runs. The run was not repeated, so it does not show whether those calls would have been in time. That peer was being starved.

## Changed tests

| Test | The reader's verdict |
| --- | --- |
| `BacklogTest` | As strict as 0.7.0's `PreparationLimiterTest` again |
| `GrowingClusterTest`, `StarvedPeerTest` | Accepted. The first one's seed no longer drew its fault, so it now searches from that seed. Nothing asserts that it reaches C413's case |
| `ProtocolTest`, `RunKeysTest`, `RelayOverloadTest`, `FormerGroupTest` | As strict |
| `BasisTest`, `QueryComparison`, the record's checker | Stricter overall |
| `PeerCacheTest` | **Weaker.** Keys that are read once may now fill the cache, where they had 2.2 MB. They still push out nothing that came again |
| `SealFaultsTest`, a damaged key | It was weaker. The old case is back, and marked as C440 |
| `SealModelTest` | It has more kinds of step. Its model copies the product's rule for repeats, so it does not check that rule |
| The load's driver | It keeps the load, a finished run's checks and how a wait is counted. A killed driver's last second goes unchecked |

## Leads

These were read in the code or seen once, and have no test.

**Loading and SQL**

- A row of totals is still saved when a note follows it.
- A sound row that is a sum by chance, such as `STANDARD,default,500` under three numbered keys, is refused as a total.
- The given texts "2024,1", "2024,10" and "2024,2" can no longer be ordered.
- A scalar subquery of a column with capitals, nested 12 deep, is now refused with 54001.
- `SELECT set_config(name, …) FROM pg_settings` spoils the connection's basis.
- One suspension of its machine widens the window of an endless pipe's import for good.
- A total that is filtered by a rule on a shared value, such as a currency, looks quadratic.

**Erasure and access**

- Repeats are never folded. After 1,000 repeated holds of one subject, a cold `open` took 0.4 s.
- `find` writes to the key store after every ten new values, so it fails on a primary that takes no writes.
- A constraint that refuses only the note of a repeat could fail every later `status` and sweep of that subject.
- `can-lose` counts an indexer as able after a time-out or `corrupt`.
- `credentials NAME --revoke` fails in a copy of the directory that never issued that name.
- A `settings.lock` that root has made would stop the service's user from changing a setting.

**Reads**

- Reads of claims of 0.5 MB were 20 to 30% fewer than on 009f7bfda, in four crowded cases of five.
- With the relay 70 ms away, about 880 reads of a bearable load were refused in 4 s. 009f7bfda refused 2,628.
- A read can wait for another's date or later transaction, for up to three fifths of its limit.
- A fetch keeps its place in the `Workroom` while it waits for storage, so two large ones could hold up every large reply.

**The writer**

- One of two drains after an outage had a takeover, 7 s in.
- A copy of a running member's folder can get a trimmed file that is cut short.
