# Stops of commits

## The problem

Two density tests each had one stop of all commits, of 0.7 and 1.2 s, which made their commit p99 17.5 and 38.7 ms. No log said why, and the collector reported no pause.

So the evidence came first. The writer now [logs](../docs/operations.md#slow-commits) the stage in which a slow request waited and whether its own timer was late, and a log member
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
