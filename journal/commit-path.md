# Where a commit's time goes

## The problem

At 3,000 tx/s the commit p99 was 10 to 16 ms on an idle machine with a tiny store, and far worse with a larger heap. The writer used
1.4 cores, and most of that was not the rules: 39% was its network threads and 15% waking and parking threads.

## The collector

The GC log had the tail. G1 grows its heap when collections are frequent and keeps the young generation at 5% or more of
it, so its 10 ms goal meant nothing. Writers and relays keep much of what they allocate for a few seconds, which is the worst case for copying.

One run of each, in a row, with 2.5 million facts and four peers. The machine was shared, at a load average over 40, so every figure is high.

| Collector of the nodes | Longest pauses of writer, relay, ms | Commit p50, p99, ms | Writer's cores |
| --- | --- | --- | --- |
| G1, with a goal of 10 ms | 37, 104 | 9.4, 90 | 1.24 |
| G1, with 96 MiB young and early promotion | 26, 16 | 11.7, 43 | 1.35 |
| ZGC (kept) | 3, 2 | 6.7, 20 | 1.62 |

With 7 million facts G1 paused the writer for up to 190 ms. At 30,000 tx/s on an idle machine the two could not be told
apart in three runs each: 4.1 to 4.8 cores for a transactor with either, but for one at 3.4.

ZGC has its prices. An import saved 1.21 to 1.28 million facts a second, against 0.96, 1.37 and 1.39 under G1. It cannot use a checkout's start-up
cache, and a cache of its own gained little: a whole cluster in one process started and ran the demo in 6.7 s with it and 7.2 s without,
against 3.9 s under G1. Shenandoah was not tried, since not every JDK has it. Indexers keep G1, as nobody waits for them.

## Threads and messages

A commit crossed about 22 threads, counting the wait for the feed. Six of those hand-overs led to loops whose tasks never block: the
committer, the epoch's writer and the acceptor. A `Strand` runs such a task on the thread that has it, unless another is
at work there. The logic is unchanged, and the simulation tosses a coin for which way each task goes.

Every commit that emptied the pipeline was also announced to every member. The next append now carries that news, unless
none comes within 5 ms. These two changes were not timed apart from the rest.

An idle cluster's processor time is nearly all messages too: 20 watermarks a second to each member, each announced, and a standby's probes.
Watermarks are no longer announced, and a standby asks storage in only one round of four while it sees the log grow.
That only made up for the quicker standby and ZGC: ten idle nodes take 0.6 to 0.7 of a core, before all these changes and after.

## Not done

- **Writing the journal over zeros.** A synced 1 KB append took 0.38 ms (p99 1.5), and an overwrite 0.22 ms (p99 0.8), in a loop outside
  Varve. It would change what the end of a journal file means to every tool that reads one.
- **Acknowledging before the peer has the transaction.** That saves a round trip to the relay. But every newest read on that
  peer would then wait in its place, and by arithmetic over 1% of reads would.
- **Preparing on the network thread.** It saves one more hand-over, but a slow transaction would hold up the appends that keep the lease.

So a third of PostgreSQL's p99 is out of reach on one machine: the sync alone has a p99 above that, and a commit here
also makes three round trips over TLS where PostgreSQL makes one.

## Saturation

The writer was never what stopped 30,000 tx/s. In a profile at 17,500 tx/s its serial thread took 15 µs a transaction and the process 123 µs.
The rate came with [the writer's present](present.md) and a faster indexer, with no change to the pipeline.

A writer that starts cold on 200,000 open claims is another matter. It took 5.4 cores, and refused half of 3,000 tx/s at least once in its first 40 s. That
run was not profiled. The short queue of [overload](failover.md) refuses sooner than the old one, and senders who retry at once add to the work.

One trap in measuring: `varve up` gives each node a session of its own, so a priority given to the benchmark's session does not reach the nodes.
