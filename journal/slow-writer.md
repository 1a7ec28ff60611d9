# Replacing a slow writer

## The problem

With the writer's link held to 30 Mbit/s, commits fell from 3,000 a second to under 1,010 for all of 40 s. A warm standby on a good link did nothing, and health said `ok`.
Any commit renews the lease, so a slow writer keeps it.

Seeing that a writer is behind is easy. The hard part is to tell a slow machine from a load that is too much for any machine, since a handover costs the old writer its cache.

## Options

Only the last was built. The others were reasoned about.

| Option | Verdict |
| --- | --- |
| Step down when commits are slow | Flaps under any overload |
| Compare the writer's round trip to storage with the standby's | A full link is slow whether it is narrow or the load is large, and an idle standby always looks good |
| Have the standby send test traffic | Measures links but not processors, and adds load at the worst time |
| Give way only when the rate has fallen | Misses a writer that was slow from the start |
| **Try once, and remember the result** | Chosen |

## The rule

A writer is behind when, for 5 s on end, answers take over 250 ms on average with at least 16 requests waiting, or it sheds over a fifth of them.
Requests that are held back for indexing do not count, since any writer would hold them back. Nor does an import, which is always as fast as the writer.

It then tells a standby its rate, once a second, and goes on writing. A warm standby that has the same functions fences it if any of these holds:

- The writer has done half as much again earlier in its term.
- The standby did half as much again when it last fell behind, within ten minutes.
- The standby has not fallen behind in that time, and the requests wait chiefly for their commits. At first the wait to store a refusal counted too, and a burst of 9,000 conflicts then caused a handover.

A writer that is at its best rate and short of processors is thus left alone. A standby takes over this way at most once in 20 s, and that pause doubles up to ten minutes.

The standby takes the log, and the writer does not give it up. Its release would wait behind its own appends on the slow link, and a standby that failed would leave no writer.

## Figures

One run, on seven processes in network namespaces that shared three cores. 400 HTTP clients sent 400 transactions of 2 KB a second.

| Links held to 10 Mbit/s | What happened |
| --- | --- |
| The writer's, for 25 s | 91 a second. The standby took over after 8 s, and the next 5 s were at 400. No call failed |
| Both, for 50 s | One handover after 8 s. The new writer failed its health at about 100 a second, and was not relieved. 41 s later its lease lapsed, which caused an ordinary failover |

A slow processor and slow storage were not tried on real processes. Slow storage should cost one needless handover, as two slow links do.
