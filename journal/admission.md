# Admission: writes keep their rate under any backlog

## The problem

Three loads made writes collapse: [an outage's backlog](bugs/C364-a-backlog-of-writes-that-never-drains.md), [a backlog of guarded writes](bugs/C366-guarded-writes-fill-the-heap.md) and [one busy claim](bugs/C367-one-busy-claim.md).
In each, a request cost more the longer the queue was, or refusing cost as much as saving. Each queue had its own rule for overload, and refused a request only once that had waited to its front.

## The first design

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

## The second pass

| Part | What it does now |
| --- | --- |
| `Backlog` | A queue that grows so fast that callers will give up in 2 s is an overload too, so three times the rate is recognised in a second. It then keeps 200 ms, and those that were let in earlier are refused at that age. An overload lasts 3 s past its last refusal, or 1 s once the load is gone |
| `SendWindow` | A peer with a backlog sends a new writer 16 writes, and one more for each quick answer. It refuses a write with no key at once while the writer is behind. It sends nothing then whose caller is about to give up, and gives one place in four to its oldest write. After 10 s with nothing held it bounds nothing |
| The search for a writer | It rests while a writer that is behind answers. Each peer with a held write had asked the standby 20 times a second |
| `Applier` | Turns that run the rules again have a queue of their own, and half of the stage while others wait. The others' group commits before such a turn |
| `FamilyLines` | A place goes by what a rehearsal has changed: [C434](bugs/C434-writes-that-repeat-a-fact.md) |
| `Committer` | A thread of its own renews the lease while the stage has appended nothing for 150 ms, for up to 2 s |
| `SlowWriterDetector` | A writer that refuses is late at half the usual wait, since its queue is now shorter than that |

`BacklogTest` has the cases and the bounds of 0.7.0's test again.

These are single runs of `backlog_never_drains.py`, with 200 peers, changed to fit four cores of a crowded machine: both transactors share one, without the optimising compiler. The drivers filled their two, and the best rate varied by half between runs, so the shares are rough.

| | Before | First try | Second | Last |
| --- | --- | --- | --- | --- |
| Best rate | 1,820 | 2,780 | 2,850 | 1,820 |
| Saved a second in the first 3 s after the outage, and the next 3 | 384, 23 | 954, 1,960 | 1,425, 2,262 | 808, 1,860 |
| Share of the best rate while the backlog drains | 85% | 71% | 73% | 88% |
| Takeovers from overload | 1 | None | None | None |

- The first try had five places a second for a refused peer, and searched for a writer all the time. 38% of the writer's answers were refusals.
- The second had two places, and doubled them each second. All peers then opened together, the overload had lapsed, and the queue swung between nothing and 4 s. So time now earns places evenly, and an overload outlasts a lull.

One more run of the last version, with `--curve`, had a best rate of 1,860. It saved 99%, 144%, 95% and 180% of that at 1, 2, 3 and 4.3 times the rate, with no takeover. The backlog then drained at 82%, with one takeover for being behind, 7 s after the outage.

Beside 0.7.0 on the same cores, at 1,500 writes a second, the writer's µs for a commit were 275, 229, 225, 235 and 240, against 269, 214, 218, 230 and 249. That is 2% more.

On the same cores, others' typical wait beside 1,000 guards a second on one claim was 8 ms, against 11 in the control. Beside 3,000 notes a second it was 18 against 8, with the worst second's p99 at 296 ms against 35. All four cores were full.

## What is next

- **A write with its caller's key is not refused quickly above about 1.2 times the best rate.** Only the writer can say that the key is unsaved, so what a peer holds fails at its time limit, as `unknown-outcome`. The aim of 100 ms needs a call that asks about many keys at once.
- **A standby may still take over once while a backlog drains.** In the run above it had probably remembered a higher rate of its own, from the overload before. That cost about 6 s at three quarters of the rate.
- **Others' p99 beside notes on one claim** misses the aim of twice, at least on four full cores.
- **Costly turns hold places in preparation.** Past 320 of them, other writes wait behind them there, and are refused with them.
- **A network thread can still run the last stage's answers** from within the log's own strand, which the renewal of the lease needs too. That is 16 tasks at most.
- Not measured: HTTP writes, guarded writes at several times the best rate, peers of 0.7.0, which have no window, and three runs of each case.
