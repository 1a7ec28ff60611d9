# A cold writer, and a backlog

## The problem

With 500,000 open claims and no file, a writer committed 609 of 3,000 transactions a second. It loaded 1,100 families a second on demand, with cores to spare.
[An earlier entry](warm-up.md) ends with "why fetches were so slow there was not found".

By arithmetic, a cold write takes two round trips and about 10 KB. At 2 ms and 3,000 tx/s that is 12 requests in flight and 30 MB/s, so neither the network nor storage should limit it.

## What it was

A profile showed `BlockFetcher.withLarge`, under a load that has no large values. No directory records the size of a block, so `LargeBlocks` guesses: a full segment
with few blocks must have a large one. But EAVT is also cut at the end of each shard, and those extents were taken for full. Each family then reserved about 3 MB of a
room of 32 MB. So every process, relays too, fetched about ten families at once, and a batch ended after about five extents.

## Measured

The store had 134 million facts and 500,000 open claims, on one storage node. Everything ran on five cores of a machine at a load average of about 50. **Each row is one run.**
The first two are `bin/bench run` with a fault that wipes both transactors, a relay, and a round trip of 2 ms.
The third had one transactor, no relay and no added delay, so it had more of the cores and **cannot be compared** with them.

| | Commits a second |
| --- | --- |
| Before | 120 to 520 at the first try, from 10 to 60 s after the restart |
| The guess mended, and the longer queue below | Under 350. The cores were full, and compilers took 42% of the writer's time. Storage's lanes jammed, and 31,785 ranges were refused |
| All of this entry | 137, 880, 1,940, 2,897, 2,939, 4,534, 4,629 in steps of 5 s, retries included. The backlog was made up at 50 s. 2,141 were refused, none after 15 s |

So the gain of each change by itself is **not known**, and `cold_writer.py` has yet to be run on 32 cores.

- **Fetches that wait share a message.** Sixteen batches are under way at most. A transaction took 0.37 requests to storage, where it had taken 1.2.
- **No histories.** Current values are made from the runs' rows, and neighbouring families are read as one range. A family that changes meanwhile catches up from novelty, where it was thrown away.
- **The warm-up finds all its families first**, and loads them in the order of the runs. It plays transactions for the compiler only afterwards, and only while no load does that.

A cold transaction still costs the writer about 700 µs. Decoding blocks is 11% of that, probing the filters' files 7%, and the collector 12%. Under load the warm-up gets little
of the storage's time, and it had not finished after 50 s.

## The file stays

A cold writer can now carry the load, but only after it has been compiled, and it is not warm for a minute or more. A transactor that has just lost the lease would be cold for that long,
and a cold standby waits 4 s before it takes over. With its file it is warm in seconds.

## A backlog

A queue counted as overload once it had lasted a second and reached a new length, however short its wait. Everything older than 200 ms was then refused, and its senders sent it again.
Now the first in the queue must have waited 3 s while it still grows. The price is that true overload is refused 2 s later.

A peer sent every write that a writer had failed again at each search, which is twenty times a second. Resends to the same epoch now draw on the node's `RetryBudget`. In a simulated test, 1,000 writes
to a failing writer make under 300 resends in 3 s, and all are saved within 0.3 s of its recovery.

**Why commits stop for 0.1 to 0.3 s was not found.** In 80 s on the crowded cores they stopped three times, for 0.10 to 0.19 s. No safepoint took over 62 ms, and there was no allocation stall. The slow
answers that stood alone had waited 262 and 288 ms for the log, while no file was being written. The limit on fetches and the early refusals would explain the slow return after a stop, but that is not shown.

## A standby during an import

A standby used to jump from root to root, to spare the writer's link, and forgot its current values at each jump. It now reads a fast import from the log's members, a megabyte ahead, and may hold as many
unindexed facts as the writer. It plays at most 4,000 transactions a second. An importer whose call is a second late asks the other transactors whether they write, where it waited 20 s.

A transactor that starts part-way still proves each new value absent in the filters' files, with a system call for each large run. By arithmetic that doubles its work at 5 billion facts. It was not timed.
