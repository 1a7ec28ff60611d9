# Admission: writes keep their rate under any backlog

## The problem

Three loads made writes collapse: [an outage's backlog](bugs/C364-a-backlog-of-writes-that-never-drains.md), [a backlog of guarded writes](bugs/C366-guarded-writes-fill-the-heap.md) and [one busy claim](bugs/C367-one-busy-claim.md).
In each, a request cost more the longer the queue was, or refusing cost as much as saving. Each queue had its own rule for overload, and refused a request only once that had waited to its front.

## The design

| Part | What it does |
| --- | --- |
| `Backlog` | The one rule. It divides what waits by the last second's pace, and refuses a newcomer. It bears 2 s, and a second's excess. In an overload it keeps 500 ms |
| Three backlogs | All unanswered requests, those that need storage, and each busy family. A request counts in one at a time, so a slow keeper or a busy claim gets nobody else refused |
| Refusals | A new key is refused on the network thread, with no attempt, digest or stack trace. The refusals of 10 ms share one confirmation by the log, and leave from a task of their own |
| Places | A request that finds 64 before the serial stage keeps its place in preparation. So under 600 are prepared, and the rest hold only their bytes |
| `FamilyLines` | Four requests for one family are rehearsed ahead. So a turn catches up with a few changes, however many wait |
| `UnchangedChecks` | A guard reads its family's links and changes, in one read for each component attribute and one more. It was two for each component |
| `SendWindow` | A peer that was refused holds writes back, and sends the newest first. About one write in six that it sends is refused |
| `SlowWriterDetector` | A writer is compared only with a load that it kept up with, and five refusals count as an answer |

The rules for steep and growing queues in `PreparationLimiter`, and the serial stage's own, are gone. No format or message has changed. A peer knows the writer's overload by the text that 0.7.0 sends too.

## Figures

Each is one run on a crowded machine. The first column is the tester's, of 0.7.0. The writer has one core, and its best rate is that with 400 writes in flight. A longer queue makes larger groups, so shares pass 100%.

| `backlog_never_drains.py --curve` | 0.7.0 | First version | Second |
| --- | --- | --- | --- |
| Best rate | 5,000 to 9,400 | 7,700 | 7,100 |
| Saved at 2 times that | 50%, then none | 152% | 112% |
| At 3 times | 6 to 41% | 102% | 172% |
| At the most that the drivers could offer | 2 to 11%, at 3 to 5 times | 112%, at 4.4 | 195%, at 6.7 |
| While the outage's backlog drains | 3 to 6% | 84% | 92% |
| Takeovers from overload | 7 and 8 | 2 | None |

The final version differs only in how it refuses a key that may be saved. Without `--curve` it drained at **77%** of 8,600, which misses the aim of 80%, with no takeover from overload.

| The other checks | 0.7.0 | Now |
| --- | --- | --- |
| Guarded writes a second, 100 in flight | 2,400 to 4,900 | 10,700, perhaps on more cores |
| 15,000 of them at once | 48 s or more, with 5 or 6 takeovers | 3 s, with none. Nearly all that the script showed were conflicts |
| Others' typical wait beside 1,000 guards a second on one claim | 529 ms, and 95% failed | 6 ms, and none failed. The control had 9 |
| The same beside 3,000 notes a second | 1,030 ms, and 50% failed | 14 ms, and none failed. The control had 8. The worst second's p99 was 253 ms, against 44 |
| The writer's µs for a commit, at 3,000 a second | 280, 248, 232, 200, 259 | 292, 284, 233, 193, 258 |

The busy claims ran on the first version. On the final one others waited 3 and 10 ms, against 1 and 2 in the controls, so the aim of twice is missed.
For the last row both versions ran at once on the same cores, and the means differ by 3%, which is within the noise.
An earlier pair on separate cores gave 203 and 263 µs. The old version's cores were more crowded then: it answered three times as slowly, which makes larger groups. It needs a quiet machine.

The parts were not timed one by one.

## What lost

| Design | Verdict |
| --- | --- |
| Bear 3 s, and let only the time start an overload | The first version. The 32 MiB filled first, so the queue stayed 3 to 4 s long, and the typical saved write took 2.8 to 4.0 s, against 0.5 to 0.6 s now |
| Compare a writer with its best five seconds | The first version. At its limit one core saved 5,000 to 16,000 a second, so it was replaced at 8,706 |
| Judge an overload by the last second's pace alone | A stall of 2 s then refused 42 of 300 requests in `BacklogTest` |
| Always let 256 wait for a family | With a function of 40 ms that is 10 s, and nothing was saved promptly |
| Let a shed request whose key may be saved wait to be planned | A filter's false alarm then delayed its refusal by 1 s |
| Refuse quickly, and change nothing in peers | Not built. A backlog of 90,000 that is sent again each second is 90,000 refusals a second, which is all of a core |
| One backlog for everything | Not built. Requests that wait for a dead keeper would take every place |
| Keep each family's next id and last change | Not built. It mends two questions, and a function's or a swap's reads would still catch up with the whole queue. A guard also covers components in other families |
| Have the peer refuse at once what it holds | Not built. It would call a saved key `overloaded`, which the manual rules out |

## What is next

- **Refusals are not quick above about 1.2 times the best rate.** The writer refuses in 10 ms and a round trip, but what a peer holds fails only at its time limit: as `unknown-outcome` if it has its caller's key.
  The aim of 100 ms needs a call that asks about many keys at once, or a weaker promise about saved keys. Writes with no key could be refused at once today.
- **The first 15 s after an outage save an eighth to three quarters of the best rate.** Every peer sends all that it has to a new writer, and what waits in sockets seems younger than it is. Some of it commits for callers who have gone. A window should apply to a new route too.
- **The lease is still renewed on the commit strand,** where syncs and tickets have no bound.
- **`MissedTurns` keeps its own rule,** and those that wait in its line keep what they have read. A guard reaches it from about 2,000 components, by arithmetic. `db/retractEntity` still reads each component.
- **Costly turns on many different families have no bounded share.** Others wait behind at most 600 of them.
- **A queue overshoots before an overload is recognised.** `BacklogTest` allows 2 s and one second's excess, which is 11 s at ten times the rate. The old rules kept 200 ms from about the first second. A cold writer fails the old bound of 3 s, and is held to 4.
- **A family's line is entered too early for some writes and too late for others:** [C434](bugs/C434-writes-that-repeat-a-fact.md) and [C435](bugs/C435-notes-after-a-long-history.md).
- **`SendWindow` opens slowly in an idle peer,** by five places a second, and has no bound on how long its oldest write is passed over. This is from reading it.
- Not measured: HTTP writes, guarded writes at several times the best rate, peers of 0.7.0, which have no window, and three runs of each case.
