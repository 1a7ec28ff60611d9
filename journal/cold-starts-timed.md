# Cold starts and a restore on 32 cores

The fixes for a cold writer (C158) and cold relays (C157), and the backup drill, were timed at 79d8d9e2 on an idle
32-core AMD EPYC virtual machine. There was one run each, so the spread is unknown, and no older version ran beside them.
The cold writer still misses its target. Cold relays meet theirs on this store, but fail many reads on the way.

The cold starts shared one store, in the order below. It had 115 million facts, where the scenarios' default is 200 million.

```sh
bin/bench run store --facts 115000000
```

That took 200 s with the build.

## A cold writer misses 30 s

```sh
bin/bench run cold-writer --facts 115000000 --peers 12 --round-trip 2
```

Both transactors were wiped at second 10 of 70, under 3,000 tx/s. Commits resumed after 6.27 s and reached the full rate
after 47.07 s, counting retried ones. The backlog was never cleared, and the report says that the transactors were never warm.

Of 209,995 commits, 132,832 (63%) failed: 98,749 as overloaded, 26,027 by time-out and 8,056 with an unknown outcome.
The driver sends a failed write again. Commits that succeeded at the first try, in thousands a second for each 10 s, were
3.0, 0.00, 0.26, 0.55, 0.59, 0.89 and 1.0. Before the fault a commit took 8.0 ms at the median and 15.7 ms at p99.

No read failed. The whole-claim p99 went from 8.6 to 9.6 ms. The audit passed on 266,966 transactions.
No answer was wrong, with every value checked in one answer of 16.

The run does not say how much of the miss comes from the added 2 ms, or from the two transactors sharing three cores.

## Cold relays are warm after 115 s and normal after 166 s

```sh
bin/bench run cold-relays --facts 115000000 --warmup 70 --ramp 30 --seconds 190
```

All three relays were wiped at second 10 of 190, under 6,000 reads/s and 3,000 tx/s. Both times are within the 180 s that
`testing/checks/cold_relays.py` allows, but that check itself was not run, and this run had a smaller store and a shorter
warm-up than the scenario's. At the start, before any load, the nodes were warm after 68 s.

After the wipe 463,233 reads failed, about 43% of those offered. A mean of 3,442 a second were answered, 2,064 of them within 50 ms.

| Failed reads | Overloaded | Time-out | Not ready |
| --- | --- | --- | --- |
| Whole claim | 373,070 | 9,179 | 599 |
| Datalog | 46,364 | 3,543 | |
| History | 22,941 | 587 | |

The lines kept from the report give no cause for the other 6,950.

Answers, in thousands a second for each 10 s, were 6.0, 0.23, 0.43, 0.87, 1.3, 1.3, 1.6, 2.0, 2.3, 2.7, 3.0, 3.9, 6.4, 5.9
and then 6.0. The whole-claim p99 was 11.1 ms before the wipe. For the next 130 s over 1% of whole claims failed in each step.
The p99 of the last five steps was 186, 89.1, 24.7, 19.5 and 15.6 ms.

None of 569,996 commits failed. They stopped twice, for 0.13 s each. Over the run they took 6.34 ms at the median and 66.05 ms
at p99, against 3.2 and 19.8 ms before the wipe. A commit took a median of 21.9 s to reach every peer, and 6 of those 190 samples failed.
The audit passed on 1,055,067 transactions. No answer was wrong, with every value checked in one answer of 16.

## The backup drill loses 0.6 s and restores in 25 s

```sh
bash journal/experiments/backup-drill/drill.sh "$PWD/scratch/drill" 20000000 3000 60 21000
```

The backup went to SeaweedFS 4.18 on loopback. The first copy had 163 segments and 524,105,292 bytes.
The follower first shipped after 5 s, and was within 5 s of the cluster after 8 s. From then on its mean lag was 0.6 s and its
worst 1.1 s, in 159 samples. It used 58 s of processor in its 60 s. The driver reported 2,808 commits a second of the 3,000
offered, in a report made after the kill.

The follower was killed at 17:03:46.323, and the cluster straight after it. The restored database ends at 17:03:45.698, at t = 1,276,829.
So about 0.63 s of writes were lost. That would be about 1,900 transactions at the offered rate; the drill does not count them.

The restore took 24.7 s, and 131 s of processor, for 226 segments and 29,099,246 indexed facts. The audit, which covers everything
up to the fork, passed on 367,337 transactions and 3,984 answers, and read back 31,808 claims.

Overload was [measured later](overload.md#with-75-peers-on-32-cores).
