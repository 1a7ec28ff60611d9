# The runs that had failed, and the checks of every known bug

Each ran once, on a 32-core machine whose other cores were busy.

## Four runs that had never passed as they stood

| Run | Commit | Result |
| --- | --- | --- |
| `bin/simulate 1 10000` | `d6ede7ab` | Passed: no invariant was broken. A seed belongs to a commit, so 6334 is no longer the run that failed |
| `bin/faults run --seed 7 --rounds 2 --writes 700 --reads 1000`, on ten cores | `d6ede7ab` | Passed, with 377,322 transactions. Writes stopped for up to 18 s |
| `bin/faults run --spare-storage --rounds 4 --writes 700 --reads 1000`, on ten cores | `d6ede7ab` | **Failed**: 663 reads at a known basis failed. It reported nothing else. Every read that timed out did so in the first minute of five, from the load's first seconds on. The likely cause is JVMs that were still compiling, as in [C24](bugs/C24-starved-cores.md). It was traced later, as [C161](bugs/C161-reads-while-relays-fail.md) |
| The same, on twelve cores, while the host took 22% of the machine in one sample | `74d436ce` | **Failed**: 1,529 reads at a known basis failed, and nothing else was reported. The time-outs again began with the load |
| `bin/faults failover --trials 3 --writes 1000 --reads 1000`, on two cores | `5672bfd0`, and `9ce102c8` | **Failed** both times: no standby took over. See [C24](bugs/C24-starved-cores.md) |

## The checks that first showed the bugs

These are the 155 scripts that were written against `27db993`. All ran at `5672bfd0`, three at a time on six cores, where each is meant to have six. 145 held.
An earlier start was given up after six of them, when the host took half of the machine: three had held, and three had failed a control.

The other ten ran again at `66feb909`, with six cores each:

| Check | At `5672bfd0` | At `66feb909` |
| --- | --- | --- |
| `backlog_of_refs`, `documents_relay`, `java_time_limits`, `paused_peer_shuns_relay`, `slow_link_reader`, `slow_link_writer` | What each demands held, but a control failed | Held |
| `recover_changes_the_past` | Did not start: a port was taken | Held |
| `export_from_bad_index` | Failed, as S19 was open | Held |
| `refused_constraint` | Failed | Failed. That was the rest of [C21](bugs/C21-slow-serial-stage.md), and it holds since that was fixed |
| `slow_standby_indexer` | Did not finish: the writer refuses its backlog, which is at the bound | The same. Its successor in testing/checks raises that bound by a documented setting, and is as strict |

## Records of clients' requests after that of 9a72bac0

The model that merged the fixes ran `testing/promises/run.py`, unchanged, on twelve cores. The host took up to 30% of the machine in samples. None lost a write or gave a wrong read, and each caught all 79 planted errors.

| Group | Seed | Seconds | Commit | Calls | Reports |
| --- | --- | --- | --- | --- | --- |
| `clocks` | 95001 | 300 | `74d436ce` | 236,820 | 103 `OVERDUE`, in a fault that also starves the readers ([C24](bugs/C24-starved-cores.md)) |
| `sizes` | 95002 | 300 | `74d436ce` | 266,922 | 2 `FALSE_CONFLICT` ([W136](bugs/W136-refusal-without-its-verdict.md), since fixed) |
| `writers` | 96001 | 150 | `9900bf5b` | 113,374 | None |
