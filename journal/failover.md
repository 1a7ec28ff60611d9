# Failing over within two seconds

## The problem

On 4-core machines a killed writer stopped writes for up to 3.1 s ([fault runs](fault-runs.md)). Winning the epoch took
0.8 s of that. The rest was a successor, in a JVM about ten seconds old, meeting the backlog with code that it had never
run. Two other faults caused no failover at all: a writer that no peer could reach, and one whose clock was far behind.

## What was built

**The standby plays the writer's part.** For each frame, `Understudy` makes up a request of the same shape and takes it
through the real preparation and rules. A synthetic drill on a scratch database was the other option. It would have
compiled the rules for the wrong schema and never touched the runs. The price is a standby that is half as busy as the writer.
The start-up cache's method profiles were dropped untried, since the archive ships no such cache.

**A standby tells storage what storage cannot see.** All of it is advice about the lease, so none of it bears on safety.

| The standby sees | The members | Why one witness is not enough |
| --- | --- | --- |
| The writer refuses connections | Cut the lease to 233 ms since they last heard it | A partition between the two transactors looks the same |
| A peer cannot reach the writer, and nothing has committed for 750 ms | End the lease | One stranded peer must not depose a writer that serves the rest. A quiet log alone may be one long transaction |
| The writer's clock is 2 s behind its own | End the lease, if the standby's clock agrees with their median | The standby's clock may be the wrong one, and two slow transactors would depose each other for ever |

Rejected on paper: forcing an epoch as soon as a connection resets, for the first reason in the table; a standby that
forwards requests, which would have to vouch for their authors; and a writer that follows the members' clock, which lets
a wrong majority spoil every later date.

**A peer stops asking a transactor that refused**, until some writer proves itself. It used to resend every waiting
request 40 times a second. It also keeps a connection to each standby open.

**Overload keeps a short queue.** A writer that could not keep up held each request for a second, just as long as senders wait
before they resend. So a successor was a second behind before the next fault came. A queue that has stood for a second is
now cut to 200 ms.

## Measured

On separate 4-core machines, with all but the last change (`68c8cdc`), 20 kills took a median of 1.4 s and at worst
2.1 s. The epoch was won in 0.3 to 0.5 s. The one miss was a young writer that was 1.1 s behind when it was killed.

`bin/faults failover` on one shared 32-core machine showed no such thing, until each transactor was pinned to three cores
with `taskset` and `-XX:ActiveProcessorCount=4`. Each row is one run of three kills. The first successor is an old JVM, and the others
are about 8 s old. Times are sorted.

| Queue | JVM flags | Writes stopped, ms |
| --- | --- | --- |
| 1 s | Defaults | 448, 1,567, **2,250** |
| 1 s | Compiler threads at nice 8 | 554, 1,523, 1,972 |
| 1 s | One C2 thread, and less profiling | 532, 1,363, 1,387 |
| 200 ms | Defaults (kept) | 817, 982, 1,203 |
| 200 ms | One C2 thread | 482, 945, 1,468 |
| 200 ms | G1 in place of ZGC | 548, 1,821, **2,628** |

**The wrong guess was that the compiler is what holds a young successor back.** C2 took 36% of its CPU. But under every
one of these flags, and with C1 alone, it committed only 750 to 2,700 tx/s for five to ten seconds and refused the rest, and then
ran at over 4,000. What is left is probably fetching the open claims that it has not yet seen. That was not isolated.
So a young successor on few cores still refuses part of the load for a while.

Both misses in the table, and the one on separate machines, were seen only through the HTTP peer. In the table's trials the embedded peers
stopped for at most 1.3 s. Why HTTP adds up to 1.3 s while the writer is overloaded is not known. Its clients open a connection for each waiting write.

## The simulation's slow recoveries

The two slowest kinds were traced in the seeds' logs. A transactor had sent a peek or a probe during the fault, and sat
out its time-out of 4 or 5 s after the fault had ended. A peek is now asked again after 700 ms, and a standby's probe
times out with the lease. In 150 seeds, recoveries of 2 to 4 s fell from 21 to 9, and those of 4 to 8 s from 10 to 1.
Four of the remaining ones were read, and in each a block read that the storm had swallowed was timing out. The simulation loses whole
messages, where TCP would resend them. The rare recoveries of 8 to 32 s did not come up, and were not traced.

## Not explained

A saturated writer once all but stopped for 6 s with no fault. Six runs at 30,000 tx/s did not show it in their 10-second
counts. Collector pauses, the standing queue and the history cache that it then used have all gone since, but none
is known to have been the cause.
