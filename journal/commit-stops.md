# Stops of commits

## The problem

Two density tests each had one stop of all commits, of 0.7 and 1.2 s, which made their commit p99 17.5 and 38.7 ms. No log said why, and the collector reported no pause.

So the evidence came first. The writer now [logs](../docs/operating/monitoring.md#slow-commits) the stage in which a slow request waited and whether its own timer was late, and a log member
logs a slow sync. The runs below had that limit lowered from 200 to 25 ms, at 3,000 tx/s over 500,000 open claims, on one shared machine at a load average of 30 to 50.

## One large array stops the whole process

The tables of hints and of seen values grow eightfold, to a gigabyte each. They were already made on a background thread. But ZGC cannot bring a thread to a safepoint while
that thread gets the memory for one array, and a writer starts a collection every second. Every other thread then waits at the safepoint. The collector's own figures leave that wait out.

| [Another thread's longest stop](experiments/large-arrays/), ms | 128 MB | A first gigabyte | A second |
| --- | --- | --- | --- |
| One array, four runs | 5 to 10 | 9 to 13 | **524, 600, 789, 648** |
| Pages of 128 KiB, four runs | 5 to 14 | 7 to 13 | 6 to 25 |
| Pages of 8 MiB, three runs (kept) | 3 to 6 | 5 to 7 | 4 to 6 |

It depends on a collection starting at that moment. In a real writer, 20 s after it was warm, one safepoint took 200 ms to reach, and the writer logged a timer 193 ms late. Its hints were about
due to grow to 400 MB, but it was also saving. By arithmetic the hints reach their full size once in a process's life, within a quarter of an hour of load, which fits one stop in a run. **It is not proved** that
this was the density tests' stop, since they kept no log of safepoints.

Small pages were passed over because G1, which an embedded database may have, would copy them.

## Members that delete together

Every 22 s, 140 to 210 commits waited up to 80 ms for the log, with no slow sync. That is 0.3% of commits, or a third of what a p99 allows. After each seal all three members
deleted their trimmed files at the same moment, on the thread that appends.

| One run each | Slowest commit at each seal, ms |
| --- | --- |
| As it was | 68, 77, 79, 76 |
| Deleting on another thread | 44, 70, 67, 52, 67: the syncs themselves now waited, for the file system |
| Members take turns, 200 ms apart (kept) | No stop stood out in four seals. The longest wait for the log was 24 ms |

A commit needs only a majority, so one member's delay is free. Reusing the files was not built: it would change what the end of a journal file means.

## Wrong guesses

- The warm file was the first suspect, since it was written every 167 s and each timed run lasts 150. It is not cleared, but a save is now much smaller.
- Allocation stalls were the second. The one run whose logs were searched had none.

## What a save does to its process

On real machines, five and a half minutes after a restart, a writer that was saving took up to 1,090 ms over a commit. Its timer was 311 ms late, with no pause by the collector.
**That was not reproduced.** [A small program](experiments/save-cost/) restored 500,000 families in 773 MB, changed 75,000 at random before each of nine saves, and watched another thread.
It ran once, at a load average near 100.

| Save after the restart | Written, MB | Allocated, MB | The heap grew, MB | A timer was late, ms | Longest wait for a family's lock, ms |
| --- | --- | --- | --- | --- | --- |
| 1 to 5 | 115 | 43 to 46 | 0 | 5 to 10 | 0 |
| 6 | 324 | 474 | 236 | 15 | 0 |
| 7 | 247 | 228 | 48 | 12 | 1 |
| 8 and 9 | 159 | 44 | 0 | 6 and 9 | 0 |

Between saves the timer was 5 to 12 ms late.

| Suspect | What was seen |
| --- | --- |
| A burst of allocation | Real, once after each restart. When the first chunks are half empty, a save moves their families, and so brings into the heap those that nobody has read. That fits the time of the stop, but stopped nothing here |
| New page cache | Each save writes new files. First touches cost 0.6 ms a MB in small pages and 3 to 4 ms in huge ones, probably because the host had taken those back. Whether they hold up other cores was not measured |
| ZGC giving memory back after 300 s | Two real transactors gave none back in over seven minutes, with 80,000 open claims at 1,000 tx/s |
| Dirty pages, and virtual threads' carriers | By reading alone: a save syncs each file every 8 MB, and has a platform thread |

Those two transactors took up to 280 and 748 ms to reach a safepoint, and the 280 came during a save, as the heap grew. But their cores were crowded, and only 4 of their 47 warnings came during a save.

Next, run real machines with `-Xlog:safepoint,gc+heap`, which tells a slow safepoint from a slow machine. Dropping saved chunks from the page cache was not built: a restart would read each record from the disk, under its family's lock.

## Ending the burst

A save now copies an unread record from chunk to chunk. Its family goes on reading the old chunk until the new index has its name, so a save that fails loses nothing. The same program ran in turn, three times each.

| The sixth save after a restart, of 334 MB | Before | Copying |
| --- | --- | --- |
| Allocated, MB | 496, 494, 496 | 45, 45, 45 |
| The heap grew, MB | 298, 328, 264 | 10, 32, 0 |
| Processor time, ms | 1,604, 1,738, 1,344 | 1,138, 1,310, 1,011 |
| A timer was late, ms | 3, 3, 7 | 2, 1, 4 |

The burst is gone, but it stopped nothing here, so it is not shown to have been the cause. A second cause was removed on a shared disk: [freeing a large file at once](slowest-requests.md) stopped a log's syncs for 85 to 147 ms.
**C159 stays open,** since `commits_stop.py` has not run its ten minutes on an idle machine.
A cut-down run of it failed, with nine stops of 0.10 to 0.14 s in three minutes. That had 500 tx/s, a tiny store, five crowded cores and a shared disk, and its median commit took 52 ms.

## A trace on three cores

Nine nodes and the load shared three cores of a machine at a load average of 113, with safepoints logged. It ran once.

| Load | Stops | Where the time went |
| --- | --- | --- |
| A new store's first 20,000 writes, 1,000 in flight | Answers took up to 2.8 s. None was refused | 2.1 s for the log in one second, and 2.7 s being prepared in the next. The writer's timer was at most 44 ms late then |
| Then 200 tx/s for 90 s | Gaps of 210, 251 and 113 ms in the first four seconds, and one of 140 ms later | Preparation and the log for the first three. The last was too short to be logged |

No safepoint of any node took over 101 ms. So no process stood still, and the long waits all came while the nodes were new and short of cores, as the 2.46 s of [the zones' run](zones.md) did. That points to compiling, and does not prove it.

Three causes that are faults were found by other means, and fixed: [a large write on a slow link](bugs/C261-large-write-deposes-writers.md), [functions under a policy](bugs/C267-function-under-a-policy-holds-writes.md), and the rest of C177.
None of them was in the loads that first showed C159, so **it stays open.** The stops under faults were not traced.

## Requests that wait in the writer's socket

A whole cluster ran 500 tx/s on four cores of a machine at a load average of 110 to 220. With no fault, a peer twice waited its whole 5 s. In the second of those stops, the writer's slowest request took 0.7 s.

In another run a stop was caught. **585 KB, about 700 requests, lay unread in the writer's socket.** A thread dump some seconds later had one of its network threads preparing a request.

A network thread prepares a request itself while under 32 KiB are unanswered, and that count leaves out the socket. If the thread is slower than its sender, the count stays low. So the work is never spread, nothing is refused,
and the writer logs nothing. That would also explain [the failover of 2.4 s](commit-tail.md#failover). It is read from the code and one sample, and is **not proved**.
The next step is to hand requests to the pool for a while after one was slow to prepare. **C159 stays open.**

In the first run the writer was killed four times. Writes were back after 0.7 and 0.8 s for two of them, and the other two fell within longer stops. With both transactors killed for a second, each was warm from its own file 1.5 s after
it had opened the database, and the full rate was back after 14.2 s. That store had 3 million facts.

## The socket's backlog, proved and ended

[A small program](experiments/slow-writer/run.py) stands in for cold code by running the writer with `-Xint`, and sends it 600 tx/s for 15 s. One thread can then prepare fewer than that, and several can prepare more.
The two builds took turns on four cores, while the machine's load fell from 120 to 25.

| Of 9,000 writes, three runs each | As it was | Network threads prepare for at most half of the time (kept) |
| --- | --- | --- |
| Timed out, with an unknown outcome | 821, 3,493, 0 | 0, 0, 0 |
| Median wait of the saved, ms | 3,237, 1,166, 478 | 62, 14, 16 |
| Longest wait | 5,001, 5,011, 4,457 | 1,149, 139, 229 |
| The longest that the writer logged | 227, 3,288, none | 784, none, none |

In the third run, callers waited 4.5 s and the writer saw nothing slow. That is how C159's longer stops looked: [2.3 s at the peer, and 0.3 at the writer](commit-tail.md#stops).

`BorrowedTime` counts the time that those threads spend on preparing, and beyond half hands requests to the pool. There the backlog is spread over the cores, logged, and refused in time if need be.
A limit on one request's time was passed over, since half a millisecond each already fills a thread at 3,000 tx/s. Under the full load [it costs nothing](commit-tail.md#traced-again).

A whole cluster on four crowded cores could not show this. With both transactors killed, writes were back after 6 s without the change and 11 s with it, but the machine's load doubled between those two runs.

A new writer is still slow at first. In two of five starts under the full rate, it logged waits of 0.24 and 0.31 s, both in the warm-up. Rehearsing whole writes before taking the lease was not built.
