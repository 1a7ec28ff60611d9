# The record of e698c4ba under faults

By a model that tested the core, and wrote none of the code.

No run lost a write, saved a key twice or gave a wrong answer. Two of the ten failed, for reads that timed out. No seed was run twice, and every run caught all 85 planted errors.

Each run of `run.py` had the usual load, ten cores and `-XX:MaxRAM=12g`. Checks of earlier runs shared those cores, and the machine's load reached 179. So these runs say little about the promises of time.

| Seed | `--faults` | Seconds | Calls | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| 5100001 | `storage` | 400 | 428,081 | 17 | Failed. Two `READ_FAILED_IN_FAULT` |
| 5100002 | `members` | 100 | 123,447 | 4 | Failed. Three `READ_FAILED_BETWEEN_FAULTS` |
| 5100003 | `sizes` | 100 | 157,517 | 2 | Passed |
| 5100004 | `network` | 110 | 111,252 | 6 | Passed |
| 5100005 | `backlog`, with `-Dvarve.unindexedBytes=6000000` | 60 | 68,224 | 2 | Passed. It reached the bound, with 4,332 `overloaded` |
| 5100006 | `failover` | 96 | 137,508 | 8 | Passed |
| 5100007 | `writers,late` | 120 | 140,235 | 11 | Passed |
| 5100008 | `disks` | 120 | 121,360 | 6 | Passed |
| 5100009 | `zones,spoil` | 100 | 116,983 | 3 | Passed |
| 5100010 | `clocks,both` | 45 | 99,366 | 4 | Passed |

- **5100001** is the product's, and breaks P34. Two worklists were sent to `peer-5`, which has no relay, under a second after its restart in `restart_all_in_turn`. They reached their limit of 3 s on a cold JVM and cache. It resembles C222 and C24, and was not repeated.
- **5100002** is most likely the tester's own doing. All three reads were sent in the load's first moments, while the client itself stood still for 1 to 5 s. Six storage nodes that another trial had left ran on the same cores.
- In **5100006** writes stopped for 3.57, 4.27, 4.07, 2.06, 1.87, 2.12, 0.9 and 1.72 s. Five of the eight are past the target of 2 s (C159).

## Not reached

The runs had 11 of the 19 faults of `storage`, 2 of 3 of `members`, 4 of 6 of `network`, 8 of 18 of `writers`, 4 of 19 of `disks`, 3 of 5 of `zones` and 3 of 8 of `clocks`.
None of `late`, `spoil` or `both` came up, and those of `readers` ran only beside others. `run_values.py` and `run_rights.py` were not run.
The same tester found a loss (L59) with a script of its own. That takes an image from before the log group grew, with its cluster file, which none of these runs had.

## What the checker missed

The tester planted six errors in the start of 5100002, and `check.py` reported none. All ten records passed the tester's own checker of these clauses.
Another model, which wrote none of the product either, then added them to `check.py`, with ten planted errors.

| Promise | Planted, and missed | Now reported as |
| --- | --- | --- |
| P74 | A saved key's resend gets `overloaded`, as in W174 | `SAVED_KEY_OVERLOADED` |
| P93 | The same request and attempt gets another refusal, which is true by then | `REFUSAL_DIFFERS` |
| P24 | Other data under a saved key gets a reason other than `key-reused` | `REPLY_DIFFERS` |
| P28 | A code has the wrong status | `WRONG_STATUS` |
| P178 | A conflict has a wrong `expected` | `WRONG_CONFLICT_DETAIL` |
| P21 | A last page has `next` | `WRONG_NEXT` |

The tester saw three more gaps by reading, and they remain. For P26, the load of `run.py` meets only `conflict`, and never `invalid`, `too-large` or `forbidden`.
P34 and P37 get 30 s where the manual says 20 and 10. A subscriber that left no file is not checked.
