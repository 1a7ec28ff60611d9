# A peer sheds by how long reads wait

## The problem

[C220](bugs/C220-shedding-never-ends.md): a rule about rates refused reads that waited for nothing. But only that rule made shedding prompt.
`PeerOverloadTest` wants answers within 50 ms from the fifth second of a threefold overload, and no refusal for a crowd of 1,000 or for a slow spell of five seconds.

Only the chosen options were built. The others were ruled out by working through that test's cases.

## When to start

| Option | Verdict |
| --- | --- |
| When the first read in the queue has waited long | It cannot tell the cases apart. The overload must be shed when that wait is 1.1 s, and the slow spell reaches 1.25 s |
| After three seconds of a long queue, as for a backlog | By then the overload's queue is 9 s long, so reads time out |
| **When a new read would wait 3 s, and the queue has grown for a second** | Chosen. The wait is the queue over the best recent pace, so a stall does not inflate it |

A fetch that a later call has overtaken is in no queue, and no longer counts towards a crowd. Before, any steady 100 slow reads looked like a full pool of threads.

## How much to let in

| Option | Verdict |
| --- | --- |
| What finishes in 10 ms | With reads of 30 ms, the limit falls to two and stays there |
| That, and the mean time of an unqueued read | Reads that come in bursts pass any limit that follows a mean, so refusals would not end |
| Refuse only while a fetch waits for a turn | It cannot latch, but 48 turns make a queue longer than 50 ms on the test's link |
| **Double the limit unless even the period's quickest fetch waited** | Chosen. As in CoDel, the least delay tells a standing queue from a burst |

What a call takes without a queue is measured afresh whenever the limit is at its lowest. So a machine that has grown slow is not choked.

## What is left

A peer whose reads are all cached makes no fetch, and sheds nothing, as before.
