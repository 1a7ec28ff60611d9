# What a relay's read costs

## The problem

A mixed read costs a relay [about 335 µs](read-path-measured.md), as it did before its redesign. The aim is a quarter of that. **It is still missed.**
A ring of stamps saves about a tenth, and so does the native transport. A busy core also does better than those of that run: with neither change, a read took about 160 µs.

The first profile has 17,898 samples of one relay, at 1,600 reads and 1,000 transactions a second, with 8 million facts and 15,000 open claims.

| Part | Share | Within it, as shares of the whole |
| --- | --- | --- |
| Netty, TLS and system calls | 31% | The kernel 14, Netty's allocator 4.6 |
| Datalog, a tenth of the reads | 16% | Listed values 1.8, pulls 1.2, choosing steps 1.0, checking arguments 0.9 |
| Following the feed | 15% | Adding to families 8, of which the list of free pages is 2.3 and compressing 1.4 |
| Compiling | 9% | |
| Histories | 8% | Looking up the transactions' stamps 3.9 |
| Whole claims | 4% | |

## Each change on a busy core

[`ManyPeers`](experiments/relay-cost/ManyPeers.java) made the standard mix of reads from 24 peers in one JVM: about 5,500 a second, with 600 transactions.
The store had 20,000 open claims, and fitted the relays. It fetched whole claims, but pulled one value of each and checked none.
Each variant was a relay of its own. They took turns of 3 s on one core, which was four fifths busy. Compiling is left out.

| Variant | µs a read, in eight turns | Mean | Median |
| --- | --- | --- | --- |
| Unchanged | 149, 170, 187, 160, 148, 152, 134, 227 | 166 | 156 |
| **A ring of stamps** | 124, 110, 109, 126, 192, 134, 144, 137 | 135 | 130 |
| **Netty's own kind of thread** | 137, 148, 182, 179, 153, 178, 146, 127 | 156 | 151 |
| **That, and Netty's epoll transport** | 134, 146, 142, 134, 137, 178, 118, 149 | 142 | 140 |
| G1 with huge pages, in place of ZGC | 175, 141, 119, 158, 146, 155, 175, 136 | 151 | 151 |

An earlier series, at 4,000 reads a second and while the relays were still compiling, had means of 164, 161, 164, 148 and 157. Generational Shenandoah with huge pages took 219 there, and fell behind.
Other work shared the machine's memory and caches, so a difference under a tenth means little. The kept changes were not timed together.

- **Stamps.** The ring keeps each followed or fetched transaction's instant, author and reason as bytes, in 1/32 of the heap. In profiles, stamps fell from 7.8% of the relay to 3.5%, so part of the table's gain may be noise.
  It holds at most 8 million, so it will gain less on a large store. Keeping stamps with the families was not built: every claim's reply would carry them, for the one read in twenty that is a history.
- **The transport.** The kind of thread showed no clear gain by itself. It stays because epoll was timed with it.
- **G1** made the network threads 10 to 18% quicker, and its own threads took half of that back. It also [pauses](crowded-peers.md), so relays keep ZGC.

## What is left

This is the profile of the relay with the ring, at about 140 µs a read.

| Part | Share |
| --- | --- |
| Datalog, a tenth of the reads | 26% |
| Netty, TLS and system calls | About 28%, of which sending is 14 |
| Histories | 10% |
| Following the feed | 10% |
| Compiling | 10% |
| Whole claims and the news, 85% of the reads | 8% |

**The guess that prepared queries would help was wrong.** Parsing and typing are cached already. Checking, converting arguments, choosing steps and naming columns come to under 4% of the relay, so nothing was built.
The rest is reading: no method has over 4%, and many of the largest are look-ups that miss the processor's cache.
A claim is answered on the thread that read it, with one flush, so it has no hand-over to remove. All copying of bytes is under 5%.

To reach 70 µs, lists and histories must do less work, as by keeping their answers until the news says otherwise.

## Free pages

This and the next section were timed at a load average of up to 320, where the same program varied twofold.

Each append searched a tree of boxed numbers about ten times. Runs of under 64 pages are now listed by length.
[`AppendCost`](experiments/relay-cost/AppendCost.java) appends in a loop to a full store of 200 MB.

| Each length has | An append before, µs | After | Runs that a family lies in |
| --- | --- | --- | --- |
| [A stack](experiments/relay-cost/FreePages.java), so the last freed is used first | 12.3, 15.9, 17.5 | 9.2, 9.7, 8.5 | 4.36 became 5.59 |
| **A bitmap, so the lowest is used first, as before** | 12.8, 17.5, 14.0 | 12.0, 13.6, 11.5 | 4.36, unchanged |

**The guess that any run of the right length would do was wrong.** The stack is quicker, but it scatters families, and a peer that reads the shared file makes a system call for each run.
The bitmap is kept. It was not timed with a store of many gigabytes, where each bitmap has more containers to search.

## The transport alone

[`ServeCost`](experiments/relay-cost/ServeCost.java) prints the serving threads' µs for a call of 4 KB.

| | In turn | All four at once | In pairs, on one core |
| --- | --- | --- | --- |
| Unchanged | 53, 109, 64 | 59, 66, 96 | 64, 79, 62 |
| Netty's own kind of thread | 109, 75, 54 | 43, 91, 95 | 67, 73, 57 |
| That, and the pooled allocator | 71, 100, 98 | 58, 126, 46 | |
| `-XX:+UseTransparentHugePages`, which ZGC's heap could not use here | 67, 63, 62 | 57, 87, 79 | |

The noise hid any gain.

## Not tried

- Appending in place, without a new directory for each transaction.
- Sending a history as the packed family and its stamps.
- A slower pace for the feed, which would delay a read of one's own write.
- io_uring, and TLS in the kernel.
