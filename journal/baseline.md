# The baseline

The first whole system under the standard load, scaled down. Later versions are measured against it.

- **Commit:** `8cf5bf9`.
- **Command:** `bin/bench run --seconds 300 --kill`
- **Set-up:** 3 storage nodes, 2 transactors, 2 indexers, a relay and 8 drivers with embedded peers,
  over mutual TLS on loopback. 10 million facts, 5,000 open claims, 3,000 tx/s and 1,280 reads/s for
  five minutes, after 45 s of warm-up. There were no Datalog reads: whole-claim reads took their share.
- **Machine:** one 32-core AMD EPYC, shared with builds and simulations, at a load average of about 55.
  The waits include that contention. One run.

| ms | Count | Failed | p50 | p99 | p99.9 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Whole claim | 364,995 | 0 | 1.83 | 40.5 | 88.1 |
| newest | 181,362 | 0 | 1.45 | 37.1 | 78.3 |
| own write on another peer | 38,692 | 0 | 4.16 | 54.5 | 117 |
| past, by date | 72,589 | 0 | 2.26 | 43.0 | 100 |
| past, by number | 72,352 | 0 | 1.24 | 35.6 | 75.8 |
| new to this peer | 119,196 | 0 | 3.86 | 48.4 | 109 |
| read here before | 207,107 | 0 | 0.93 | 30.6 | 62.7 |
| History | 19,232 | 0 | 5.47 | 64.8 | 144 |
| Commit | 900,006 | 0 | 9.73 | 84.0 | 199 |

- The worst 10-second window had a whole-claim p99 of 83 ms and a commit p99 of 239 ms. The slowest
  commit took 9.0 s.
- No answer was wrong. After `kill -9` of all nine nodes with writes in flight, the log held 1,038,002
  live transactions, once each and in order, with every acknowledged one among them. The drivers
  were not killed: they hold the record of acknowledgments, and nothing of the database.
- At most 399,705 facts were unindexed. A driver, checks included, peaked at 579 MiB resident.
- Cores: the writer 2.6, each storage node 0.8, the indexer 0.7, the relay 0.6, all drivers 5.5.
- The preload, through ordinary transactions from one peer, ran at about 10,000 tx/s.

An earlier two-minute run on 5 million facts, at `a50409e`, gave a p99 of 40.7 ms for the whole claim
and 80.9 ms for a commit.

## What went wrong on the way

**A cold start at the full rate is not clean.** In the five-minute run's warm-up 736 commits timed
out or were refused, and over a thousand reads that named a basis gave up waiting for it.

Two earlier attempts at 3,000 tx/s, at load averages near 90, had not recovered after a minute. The
first had no bound on reads in flight (see `checking-answers.md`). The second had the bound and still
fell behind. There one peer's only network thread had run for 2.7 s and waited 15.5 s for a core,
while each of the eight JVMs sized its carrier and collector threads for all 32 cores. The two-minute
run gave each two. It also had a smaller store and a machine that was a little less busy, so how much
each change helped is not known.

The three places to look first are the peer's single network thread, which carries the feed, commits
and block reads alike; the bytes in a cold read, which averaged 42 KB a request; and young
collections, which took 10 ms at the median in a JVM that saw 32 cores.
