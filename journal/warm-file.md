# A transactor that is warm in seconds

## The problem

Earlier failover trials had few open claims. With 500,000, a transactor that had just started took 80 to 150 s to [load them from storage](warm-up.md), and
committed a tenth to a half of the load meanwhile. With the writer killed every 14 s, neither transactor was ever warm again.

A cold writer made it worse in three ways. Its bulk loading rested whenever requests queued, which was always. Requests that needed no storage were refused
along with those that did. And a standby fetched for every transaction that it played, while it was loading the same claims in bulk.

## Options

Only the last was built.

| Warm up from | |
| --- | --- |
| Storage, faster | Reads whole histories, 1.5 GB for the first half million families, to keep a few current values of each |
| A relay | Also whole histories, and a cluster need not have one |
| The other transactor's memory | No help when both restart |
| A file of its own, or the other's (kept) | Just what is kept: 444 MB for 730 MB of heap. Serving the same file to the other is one call |

[The present](present.md) has no versions and cannot be frozen, so the file is written while it changes. Each family says which transaction it last had, and
replaying the log from the file's start passes over what a family has already. A writer runs ahead of the log, so a file gets its name only once its last
transaction has committed. That transaction's instant is checked against the log on the way back.

The filter of seen values is not saved, since the runs' filters cover that time. Nor are the hints, which can take a gigabyte. Those of first members are
made again, and a component is found through its owner. Making them from decoded facts was 1.7 s of a restore's 4.3, so they now come from the bytes.

## Measured

One store of 200 million facts and 500,000 open claims, at 3,000 tx/s, with every process and two drivers on 8 cores of a shared 32-core machine. The load average
was 20 to 50 unless given, and those 8 cores were about full before any fault. Each figure is from one run, and they are rough.

| | `9a3851a` | With the file |
| --- | --- | --- |
| From start to warm, a standby | 203 s | 4 to 9 s; up to 19 s at a load average of 90 to 170 |
| The same with no file anywhere | 203 s | 102 s |
| Commits refused in 45 s, starting 15 s after a restart of the cluster | 135,001 of 135,001 | 0 to 97 in four runs, from a file |
| What a writer with no file commits in its first 45 s, tx/s | About 400 | About 400 at first, and 2,200 from 30 s on |
| Slowest second's p99 when a warm standby replaces a killed writer; a paused one | | 0.6 to 0.9 s; 1.3 and 1.8 s |

**Not shown here:** the full rate within 5 s of every kill, and within 15 s of restarting both. On these cores a restarted JVM took 3 to 7 s to come up, so
the next kill found it still cold. The full rate came back 4 to 13 s after such a kill, and 20 to 29 s after both, when it did within the run.

## Retries that ate the writer

When both restarted, a thread dump and the counters showed 8,000 writes outstanding, and 83,000 refusals against 400 commits in a few seconds. Peers resent each write after
half of its timeout, the copies queued behind their keys and filled the writer's budget, and each refusal went through the serial stage and a round to storage. The wrong guess
had been that the drivers were short of heap: they made no full collection.

Four changes followed. A write is sent once for each epoch, unless its connection fails. A peer has one timer for all its pending writes. Back pressure is answered at once.
And a writer that is reading its file holds requests, and fetches for only four at a time. 
Their gain is **not measured**. The two runs that followed met a load average over 150, a writer took over 30 s to read its file, and neither run recovered. After them, a request that has waited 4 s
is refused even while the file is read, since its sender is about to give up.

## Reading only the index

On separate machines, 2 of 20 kills still took 7 and 13 s to the full rate, and 8,218 commits were refused. The file there was 1.3 GB. Timing each step of a restore on one machine showed
three costs: 3.4 ms for each MB read, 7 µs for each of up to 500,000 transactions replayed, and a second for the hints. A save of everything also takes so long that a process which
lives for 25 s may never finish one, and then each restart replays more.

| Option | |
| --- | --- |
| Read and replay on every core | Still grows with the bytes, and does not shorten a save. Not built |
| Read the hottest first | The replay needs nearly all the hot families at once, and it is the larger cost. Not built |
| Keep the present itself in a mapped file | A kill would tear it, and a writer's is ahead of the log. Not built |
| An index, over chunks that are written once (kept) | A save writes the index and what has changed, so it can be much more frequent. A restore makes an empty shell for each family, which reads its record from the mapped chunk at first use |

The index has each record's checksum, so a damaged record costs one family a fetch. It also has the hashes for the hints. These are with 500,000 open claims and about 800 MB of families, at
3,000 tx/s, on a shared machine at a load average of 30 to 50. Each column is the restarts of one run with a kill every 14 s.

| | The whole file | The index |
| --- | --- | --- |
| Reading, s | 1.4 to 1.7 | 0.8 to 0.9 |
| Replaying, s | 0.3 to 2.7 | 0.7 to 0.9 |
| Hints, s | 0.9 to 1.2 | 0.6 to 0.7 |
| Until warm, s | 2.8 to 5.6 | 2.3 to 2.5 |
| A save | 450 MB every 120 s or so | 100 to 230 MB every 17 s |

What is left grows with the number of families, and not with their bytes. The price is two to three times the writes to the transactor's disk, and 72 more bytes of heap for each family.

**The wrong guess** was that the successor had compiled too little. Whenever it was warm, even for only 3.4 s, the full rate was back as soon as commits were: 0.5 to 0.9 s after the kill.
So a standby that also exercises the log and the network was not built.

A queue that lasted a second used to count as overload, and the backlog after a failover lasts longer. Its requests were refused, and sent again. Now only a queue that is still growing counts.
That made no clear difference when both transactors restarted (8,372 and 8,056 failed, one run each), since most of those were sent over 4 s before any writer was warm.

On one machine, 20 kills then had 20 takeovers and no failed commit, and the worst was back at the full rate in 0.55 s. With both restarted it took 3.9 s in that run, and 8.7 and 9.9 s in the two above.
[Performance](figures-0.4.0.md#failover) has the trials on separate machines.
