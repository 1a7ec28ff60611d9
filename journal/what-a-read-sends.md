# What a read sends, and whom it wakes

## The problem

[At full size](five-billion-and-five-hundred.md#what-the-machines-did) the kernel, the tunnel and interrupts took 22% of the peers' machines. The guess was that a peer makes needless system calls, hand-offs and calls. **For reads it was wrong.**

## The count

Two drivers made 160 reads a second each, through one relay, beside 600 transactions a second on 17 million facts. Calls were counted by a patched build for a minute, and the rest from `/proc` for 20 s. These are of one driver.

| | A second | For a read | The least for these calls |
| --- | --- | --- | --- |
| Calls | 147 | 0.92 | |
| Writes to sockets, the driver's own included | 164 | 1.03 | 0.92 |
| Reads of sockets and files, likewise | 196 | 1.2 | 0.92 |
| Sleeps of reading threads, for a reply or the next read | 267 | 1.7 | The same |
| Sleeps of the peer's other threads | 21 | 0.13 | 0 |

At 640 reads a second, `ss` showed one segment each way for a call, and a bare acknowledgment for one call in ten. A call has no hand-off.

| Call | A second | Bytes each | Share of the bytes, % |
| --- | --- | --- | --- |
| A claim that is not held | 40 | 3,900 | 35 |
| One that has changed | 34 | 2,300 | 17 |
| One that has not | 16 | 0 | |
| Only for the t of a date | 16 | 1,300 | 5 |
| The parties that come with those | | 60 for each party | 5 |
| Another peer's write, with its claim | 16 | 5,400 | 21 |
| A history | 7 | 8,700 | 15 |
| A query | 15 | 450 | 2 |
| The news alone, a relay's load, and the access list | 3 | Under 100 | |

The watchdog's ten ticks a second are half of the other threads' wake-ups. All those threads took 3.4 ms a second, beside 55 for the reading threads.

## What was changed

**A peer that mostly wrote made a call for every commit.** It fetched the news ahead whenever it had been read in the last second, and a look at its status counts as a read. Now it does so only if it has been read since it last did.
Two writers ran at once, at 200 commits a second each. These are three windows of 20 s.

| A second | Before | After |
| --- | --- | --- |
| Polls, over 50 s | 176 | 2.5 |
| Writes to sockets | 398, 381, 390 | 204, 211, 206 |
| Wake-ups | 1,172, 1,136, 1,169 | 817, 851, 827 |
| Processor ms | 98, 91, 96 | 82, 77, 76 |

Its relay is spared the same calls. A read after two or more commits in a row now waits for one round trip, unless a reply has brought the news. A peer that reads more than it writes is as before.

## What was not

None of these was built.

| Idea | Why not |
| --- | --- |
| Tell peers which claims have changed | It saves the calls for those that have not, at most 11% here. [It was removed](short-path.md#what-a-peer-asks) for saving one in twenty at full size |
| Send no layers to a dated read that has what it needs | At most 5% of the bytes, which the next read of the newest basis would fetch. One call more costs as much as dozens of KB |
| Leave out the parties that a peer has | 4% of the bytes, for a longer request |
| Compress histories | About 4 KB less in one read of twenty, for zstd's time at both ends |
| Fewer ticks | At most 3% of a peer's time, and a silent relay would be noticed later |
| Leave a reply's layers in its array | A copy of 2 KB is under 1% of a call, and a kept layer would keep the whole reply |

## What stands in the way

A read of the newest basis has to ask, since any transaction may have touched its claim, and so does a read by date. A call is then one write, one read and one wake-up.
In a profile of a plain application, the kernel had 40% of the samples and BoringSSL 5%. Nearly two thirds of the kernel's were in switching to a thread and in waking one, which a virtual machine makes dear.
Half of those switches are the application's own pacing. Only spinning would save the others, and a round trip between machines is too long for that.
