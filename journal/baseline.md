# The baseline

The first whole system under the standard load, scaled down. Later versions are measured against it.

- **Commit:** `71da46a`, with the change to the benchmark in `a50409e` (each driver's JVM is sized to
  its share of the machine). `a50409e` is the first commit that runs the command as it was run here.
- **Command:** `bin/bench run --facts 5000000 --seconds 120 --kill`
- **Set-up:** 3 storage nodes, 2 transactors, 2 indexers, a relay and 8 drivers with embedded peers,
  over mutual TLS on loopback. 2,500 open claims, 3,000 tx/s and 1,280 reads/s, after 45 s of warm-up.
- **Machine:** one 32-core AMD EPYC, shared with builds and simulations, at a load average of 50 to 80.
  The waits mostly measure that contention. One run.

**This is two minutes, not the five that were wanted.** That run, `bin/bench run --seconds 300 --kill`,
has not been completed. There were no Datalog reads: whole-claim reads took their share.

| ms | Count | Failed | p50 | p99 | p99.9 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Whole claim | 146,866 | 0 | 1.58 | 40.7 | 87.6 |
| newest | 73,221 | 0 | 1.30 | 36.1 | 79.9 |
| own write on another peer | 15,490 | 0 | 3.81 | 55.3 | 105 |
| past, by date | 29,129 | 0 | 1.89 | 43.3 | 91.7 |
| past, by number | 29,026 | 0 | 1.12 | 36.9 | 80.4 |
| new to this peer | 48,819 | 0 | 3.33 | 48.1 | 102 |
| read here before | 82,557 | 0 | 0.90 | 29.6 | 66.1 |
| History | 7,767 | 0 | 4.80 | 64.3 | 131 |
| Commit | 360,000 | 0 | 8.83 | 80.9 | 255 |

- Over 10-second windows, the whole-claim p99 ranged from 15 to 77 ms and the commit p99 from 24 to 169 ms.
- No answer was wrong. After `kill -9` of all nine nodes with writes in flight, the log held 497,999
  live transactions, once each and in order, with every acknowledged one among them. The drivers
  were not killed: they hold the record of acknowledgments, and nothing of the database.
- At most 450,141 facts were unindexed. A driver, checks included, peaked at 588 MiB resident.
- Cores: the writer 2.6, each storage node 0.8, the indexer 0.7, the relay 0.7, all drivers 6.0.
- The preload, through ordinary transactions from one peer, ran at about 7,000 tx/s.

## What went wrong on the way

**A cold start at the full rate is not clean.** In this run's warm-up 1,292 commits timed out (and
were saved when sent again) and 124 own-write reads failed.

Two earlier attempts at 3,000 tx/s, at load averages near 90, had not recovered after a minute. The
first had no bound on reads in flight (see `checking-answers.md`). The second had the bound and still
fell behind. There one peer's only network thread had run for 2.7 s and waited 15.5 s for a core,
while each of the eight JVMs sized its carrier and collector threads for all 32 cores. The run above
gave each two. It also had a smaller store and a machine that was a little less busy, so how much
each change helped is not known.

The three places to look first are the peer's single network thread, which carries the feed, commits
and block reads alike; the bytes in a cold read, which averaged 42 KB a request; and young
collections, which took 10 ms at the median in a JVM that saw 32 cores.
