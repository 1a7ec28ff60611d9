# 0.5.0 on 32 cores

74a0df67 (old) and eeb1fb5e (new) ran alternately, old first, on an idle 32-core AMD EPYC virtual machine.
Each had its own driver and its own store, which its three runs shared.

```sh
bin/bench run store --facts 115000000
bin/bench run full --facts 115000000 --warmup 130 --ramp 60 --seconds 30
```

Bold figures miss the aim.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 | Aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Whole claim, median, ms | 0.97 | 0.78 | 0.97 | 0.82 | 0.75 | 0.82 | |
| Whole claim, p99 | **23.55** | **5.92** | **19.97** | **8.77** | **6.46** | **7.46** | 5 |
| Whole claim, p99.9 | **61.44** | 15.62 | **56.06** | **31.23** | **25.73** | **26.88** | 25 |
| Own write on another peer, p99 | **28.54** | 9.09 | **28.42** | 13.38 | 10.05 | 19.07 | 20 |
| Datalog, p99 | **28.80** | 6.85 | **25.22** | 10.18 | 7.20 | 8.26 | 20 |
| History, p99 | **28.29** | 7.49 | **23.81** | 10.94 | 7.30 | 8.77 | 20 |
| Commit, p99 | **17.66** | 11.20 | **30.46** | 11.07 | 11.20 | **16.38** | 15 |
| Commit to visible on every peer, the slowest of 30 | **66.05** | **57.60** | **60.16** | 41.22 | 48.64 | **52.22** | 50 |
| First answer when all peers start at once, median, s | **20.6** | **19.1** | **19.7** | **19.2** | **18.4** | **19.5** | 10 |
| A peer's processor time for a read, µs | **602** | **467** | **557** | **477** | **459** | **484** | 300 |
| A relay's | **325** | **243** | **299** | **280** | **241** | **267** | 70 |
| A peer's resident memory, MiB | 536 | 540 | 537 | 542 | 541 | 544 | 768 |
| Commit, p99.9, ms | 35.07 | 15.94 | 112.64 | 21.89 | 18.69 | 191.49 | |
| Reads a second, beside 3,000 commits | 11,981 | 11,963 | 11,992 | 12,002 | 11,978 | 12,006 | |
| Failed reads | 0 | 0 | 0 | 0 | 0 | 0 | |
| Failed commits | 0 | 0 | 0 | 0 | 0 | 0 | |
| Wrong answers, with every value checked in one answer of 16 | 0 | 0 | 0 | 0 | 0 | 0 | |
| Audit | passed | passed | passed | passed | passed | passed | |
| Transactions audited | 480,000 | 960,000 | 1,440,000 | 480,000 | 960,000 | 1,440,000 | |
| Answers audited | 2,175,085 | 2,332,298 | 2,406,151 | 2,163,329 | 2,335,443 | 2,413,676 | |
| The machine's wait for its host's processors, s | 4.98 | 0.93 | 1.72 | 1.15 | 0.92 | 2.24 | |

The median whole-claim p99 was 19.97 ms for the old code and 7.46 ms for the new. That is inside the old code's range,
and the old code had the best single run, so these runs do not prove a gain.

In the new code's third run, commits stopped for 0.20 s at second 18.1. The cause is not known.
