# One rule for a slow source

## The problem

A peer makes only 160 reads a second, so it pays for every class on a call's way in interpreting and compiling. That way had eight classes and 2,142 lines, for fifteen rules about late calls.
Hedging and shedding had bred 22 bugs. Each call also waited in a selector with a time-out, made a future for its turn, and went to storage by throwing.
[The old code](experiments/slow-source/fifteen-rules.patch) is kept as a patch, and [the manual](../docs/internals/read-path.md#a-call) has the new rules.

All runs had five cores of a machine whose other cores were full. Each is a single run unless it says otherwise. Old is `35644b19`.

## How to wait

[`Wait.java`](experiments/slow-source/Wait.java) makes 160 calls a second for 4 KB, with no TLS.

| Way | µs for a call |
| --- | --- |
| A blocking read | 34 |
| A selector, with no time-out or with one of 7 ms | 41, 42 |
| A watchdog that ticks every 100 ms, 20 ms or 5 ms | 3, 13 or 50 more |

So a watchdog that is quick enough to hedge costs more than the selector that it replaces. It ticks every 100 ms, and **the next caller wakes it** if an earlier reply is 15 ms late.
A lone call to a relay that has just stopped may thus wait 100 ms longer than before. Java can end a blocking read only by closing the socket, so a hedge that wins costs a handshake later.

**The first version made four system calls where the old one made three.** Its connections were opened on a virtual thread, and the JDK then leaves a socket non-blocking for good, so a read that came too early failed and polled.
Only `strace` showed it. They are now opened on a platform thread, and 653 calls made 653 writes and 653 reads. A caller that is itself a virtual thread still parks in the JDK's poller.

## What a call costs

[`CallCost.java`](experiments/slow-source/CallCost.java) makes 160 calls a second from a new JVM, over TLS. The versions ran side by side. Cells are the calling thread's µs, with two readings of its clock.

| Two JVMs of each | The first 3,000 calls | The next | The third |
| --- | --- | --- | --- |
| Old, 16 bytes | 243, 246 | 145, 146 | 86, 89 |
| **New** | 185, 186 | 112, 114 | **75, 75** |
| Old, 8,000 bytes | 260, 264 | 160, 167 | 100, 114 |
| **New** | 193, 193 | 130, 133 | **88, 89** |

The peer's other threads added 11 to 15 µs a call in the old, and 12 to 23 in the new. Compiling was too noisy to rank them.
With the needless poll, an earlier run on a busier machine had 97 and 98 for the third figure, against the old code's 106 and 108.

The floor for a tiny reply was put at 62 µs. In a real peer's compiler log the whole transport now takes about 0.35 s of the optimizing compiler's 12.4, so it was not flattened further.

| Starting TLS, in eight new JVMs | Processor seconds |
| --- | --- |
| Reading the credentials | 0.15 to 0.19 |
| Loading BoringSSL, through Netty's `OpenSsl` | 1.05 to 1.19 |
| The first connection, with the JDK's check of a certificate | 0.39 to 0.52 |
| A later one | 0.02 to 0.05 |

That is unchanged. [Loading the library alone](thin-peer.md#what-was-not-kept) is still unsafe in a process whose Netty may load it again.

## The rules

A relay has one state, and a peer uses the first relay in the best state. That replaced separate ways to go round a relay, to suspect and excuse it, to replace it, to leave one that is loading and to come back from storage.
Three measures of the peer's own lateness became one clock. Admission by read, a third lane and a verdict for cached reads went too.

Each rule that looked dispensable was then [switched off](experiments/slow-source/without-each-rule.patch) in 52 tests of the simulation.

| Without | What failed |
| --- | --- |
| The watchdog's own clock | A starved peer read storage, in two tests |
| Giving back the turn of a call that is overtaken | Claims in the relay's memory waited behind those in its storage |
| Trying the relays again while storage is silent | Reads failed although a relay had come back, in three tests |
| Callers waking the watchdog | Reads took over 100 ms when a relay was paused |
| The state *failing* | Peers stayed with a relay that could not reach storage |
| Counting a relay that sends no news as behind | A peer could not read its own write |
| Shedding a crowd that stands still | A backlog in front of the application's threads never ended |

So they stayed, and **the aim of 900 lines is missed: there are about 1,620.** These are simulated gains. Only the last was also seen on real processes.
One rule went although two tests pinned it: a patience that grew after each stall. The empty read before a peer leaves storage went too, and came back when a reader of the tests objected: without it, a relay that answers questions but no reads costs each read 3 s.

"Refuse what would miss its deadline" cannot be the only rule of overload. With a limit of 5 s it answers in 5 s, and not in 50 ms. That was reasoned and not built.

## Faults

`steady tiny` had 7 peers, 3 relays and 960 reads a second, and `losses tiny` had 4 peers and 480. New is `b57eeb5b` and `4d870ffc`. No read failed, and every audit passed.

| Claim p99, ms | Old | New |
| --- | --- | --- |
| Before any fault | 9.0 | 9.5 |
| A relay paused, twice | 5.8, 5.1 | 6.1, 5.0 |
| A relay killed, twice | 4.6, 5.6 | 5.2, 6.3 |
| The slowest read of that run | 146 | 68 |
| `losses`: a storage node, a relay and the writer paused | 7.0, 5.2, 38 | 4.4, 5.7, 45 |
| Each of them killed | 4.3, 4.2, 4.1 | 4.6, 4.8, 4.6 |

They are level. A relay at half speed was not run, since five cores cannot give one cores of its own.
In `zone-silence tiny` the new code failed no read, with a p99 of 12 ms from 5 s after the loss. The machine's load was then over 200, and the old code was not run.
Six cold peers on two cores failed no read and were normal after 40 s. The old ones failed a quarter, but on a busier machine, and with the old way of reading a claim. Eight on one core took over 40 s to start in both versions.
Seeds 1 to 300 of the simulation broke no invariant, at `4d870ffc`.

**[C161](bugs/C161-reads-while-relays-fail.md) remains.** `bin/faults run --spare-storage --rounds 1 --writes 280 --reads 400` failed 1,997 reads at a known basis. Most were refused, chiefly in the load's first 15 s, and a young peer now sheds sooner than it did. Earlier builds failed 347 to 4,618 at that size, on four cores.
That run also reported seven false conflicts. Two were traced. Each was a resend after an unknown outcome, and was told a value that had held during the first attempt but no longer did.

## Overload

Three peers shared one core, and were offered 12,000 reads a second for 20 s. Six reads in ten were cached, which is far more than at full size.

| When shedding starts | Answered a second | Within 50 ms |
| --- | --- | --- |
| After four quarter-seconds in a row with a level queue of 64 | 3,377 | 1,721 |
| **After a second with a level crowd of 48, in flight or waiting** | 4,677 | 3,195 |

On full cores the queue's length swings from one quarter-second to the next, so the first rule took 11 s to fire in the peer that was traced. The second took one, and two more to serve the crowd. Three reads failed outside the overload.

A later build answered only 1,103 a second promptly, and was never normal again. The overload had made its peers follow the feed and run queries themselves, with a cold engine, as a busy peer on a small store now does.
With that switched off, the same build answered 5,288 a second, 3,135 of them promptly, and was normal after 1 s.

**The aim of nine tenths of the best rate is not shown.** Six or seven answers in ten were prompt, and the best rate was not measured. The old code was overloaded before its load rose, so it gives no comparison.

On full cores even two fetches take 10 ms, so their time cannot be the measure of no delay. While most reads are refused, the quickest fetch is. That was not timed by itself.

## Wrong at first

- A call that failed while its hedge was out found no relay left, and read storage.
- A reply to an *earlier* call counted as overtaking. On a narrow link that freed every turn, and hid the overload.
- A read that a loading relay refused went on to a silent one.
- A probe's late answer brought twice as many peers back in the first second.

## Hung calls

[C24](bugs/C24-starved-cores.md)'s calls hung at the monitor in front of the JDK's scheduled executor. Virtual threads leave such a queue at one for each round of their scheduler. Timers are now set and cancelled with no lock.
In [`TimerQueue.java`](experiments/slow-source/TimerQueue.java), with 600 virtual threads on one core, the longest wait to set and cancel one fell from 726 ms to 5. That shows the queue, but not a hang of a minute.
**The check on two cores was not completed.** It was stopped after a few minutes, since other work had most of those cores and only three writes had been saved. Its peers swung between relays that were behind and storage. Connections and the queue of reads still have monitors.
