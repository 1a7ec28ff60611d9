# What a relay's read costs

## The problem

A mixed read costs a relay [about 335 µs](read-path-measured.md), as it did before its redesign. The aim is a quarter of that. **It is still missed.**
The one change that was kept here saves about 1%.

This profile has 17,898 samples of one relay, at 1,600 reads and 1,000 transactions a second, with 8 million facts and 15,000 open claims.

| Part | Share | Within it, as shares of the whole |
| --- | --- | --- |
| Netty, TLS and system calls | 31% | The kernel 14, Netty's allocator 4.6 |
| Datalog, a tenth of the reads | 16% | Listed values 1.8, pulls 1.2, choosing steps 1.0, checking arguments 0.9 |
| Following the feed | 15% | Adding to families 8, of which the list of free pages is 2.3 and compressing 1.4 |
| Compiling | 9% | |
| Histories | 8% | Looking up the transactions' stamps 3.9 |
| Whole claims | 4% | |

The transport alone is more than the aim allows, so no work on what the relay does with a call can reach it.

All runs below were on a machine with 32 cores and a load average of up to 320. Figures are processor time, and the same program varied twofold from run to run.
So most pairs ran at the same time, on the same cores.

## Free pages

Each append searched a tree of boxed numbers about ten times. Runs of under 64 pages are now listed by length.
[`AppendCost`](experiments/relay-cost/AppendCost.java) appends in a loop to a full store of 200 MB.

| Each length has | An append before, µs | After | Runs that a family lies in |
| --- | --- | --- | --- |
| [A stack](experiments/relay-cost/FreePages.java), so the last freed is used first | 12.3, 15.9, 17.5 | 9.2, 9.7, 8.5 | 4.36 became 5.59 |
| **A bitmap, so the lowest is used first, as before** | 12.8, 17.5, 14.0 | 12.0, 13.6, 11.5 | 4.36, unchanged |

**The guess that any run of the right length would do was wrong.** The stack is quicker, but it scatters families, and a peer that reads the shared file makes a system call for each run.
The bitmap is kept. It was not timed with a store of many gigabytes, where each bitmap has more containers to search.

## The transport: no gain shown

[`ServeCost`](experiments/relay-cost/ServeCost.java) prints the serving threads' µs for a call of 4 KB.

| | In turn | All four at once | In pairs, on one core |
| --- | --- | --- | --- |
| Unchanged | 53, 109, 64 | 59, 66, 96 | 64, 79, 62 |
| [Netty's own kind of thread](experiments/relay-cost/netty-threads.patch) | 109, 75, 54 | 43, 91, 95 | 67, 73, 57 |
| That, and the pooled allocator | 71, 100, 98 | 58, 126, 46 | |
| `-XX:+UseTransparentHugePages`, which ZGC's heap could not use here | 67, 63, 62 | 57, 87, 79 | |

None is kept. The noise would hide a gain of a tenth, so each is worth a run on a quiet machine.

## A ring of stamps: no gain shown

[This patch](experiments/relay-cost/stamp-ring.patch) keeps each followed or fetched transaction's instant, author and reason as bytes, in 1/32 of the heap.
`EitherPlaceTest`, `RelayRaceTest` and `ThreadedRelayTest` pass with it. It can save at most 4%, and little until the relay has followed most of a claim's life.

Three pairs of runs under the mixed load were planned. They were given up after three runs, because each failed over 13,000 reads on the crowded cores, in both builds.
In their profiles, stamps took 1.2 and 1.0 times as long as the histories' rows before, and 0.9 times with the ring. That is too little evidence for one more cache.

## Not tried

- Appending in place, without a new directory for each transaction.
- Sending a history as the packed family and its stamps.
- A slower pace for the feed, which would delay a read of one's own write.
- Netty's native transport.
- Timing a relay whose cores are full. Following and compiling do not grow with the reads, and a busy thread sleeps less, so a read may then cost much less than these figures say.
