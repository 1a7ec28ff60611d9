# What the log of reads costs

## The problem

No reply leaves before its row is on the disk, and a row has a hash of each value that the reply showed. Both came after [HTTP was last timed](http-speed.md).
The aim is twice PostgreSQL's whole claims for a processor second of client and server. **It is missed: the best run has 0.3 to 0.5 times.**

All figures are from four cores of a 32-core virtual machine at a load of 50 to 80, with the read path of 0.6.0 beneath every variant.

## Where the time went

Six peers of one cluster were read in turn, a second at a time, by 8 connections, with 5,000 claims of `bin/rivals`. These are the peer's processor µs for a read: the median and range of five turns, after five to warm up.

| | Small claim | Large claim | Kept |
| --- | --- | --- | --- |
| Before | 247 (229–646) | 859 (835–1,746) | |
| No virtual thread waits for the sync | 226 (194–413) | 828 (786–1,068) | Yes |
| That, with cheap hashes and `fdatasync` | **177** (152–219) | **428** (355–483) | Yes |
| That, syncing a ring in place of the files | 160 (117–183) | 378 (371–439) | No |
| Rows are written, but not synced | 93 (88–102) | 324 (306–380) | Only to measure |
| Rows are made, but not written | 66 (60–75) | 253 (240–281) | Only to measure |

**The wrong guess was that the sync and its threads were the cost.** For a large claim it was the hashes. Each number became a text, was tried against three patterns, and went into a set of strings.
In another such run, a set of ints and a glance before each pattern took a large claim from 968 to 567 µs, with the first change included. Hashing numbers as numbers, and storing base64 in place of base 36, took it on to 461.
Hashing fell from 35% of the profile to 11% by that last step. `fdatasync` was not timed by itself in a peer, and saves at most 4 µs a sync by the table below.

The virtual thread cost two wakings for each read. Now the log's writer passes the reply to its network thread, and the path that told a ready reply from a late one is gone. Its gain is within the noise.

## The floor

[`sync.c`](experiments/read-log-cost/sync.c) stores a row of 600 bytes. This ext4 has no journal, and one that has would pay more for an append. While other work filled the disk, the medians were 2 to 7 ms.

| µs | Wait | Processor |
| --- | --- | --- |
| Open, append, open and `fsync`, as before | 116, 120 | 37, 35 |
| Append and `fdatasync` | 119, 118 | 33, 31 |
| Overwrite and `fdatasync` | 76, 78 | 20, 20 |
| Overwrite with `O_DIRECT` | 61, 62 | 16, 15 |

PostgreSQL took 67 µs for a small claim, both ends together, so the aim allows 34. The client alone takes 25 to 45, and a peer that writes no row 66. No change to the log can reach it.
For one client, the least sync waits about as long as PostgreSQL's whole read, which took 78 µs.

The sync costs a small read 84 µs, though its own share is perhaps 12. The rest is probably sleeping and waking: eight clients that all wait leave every thread idle between batches, and the client's time rises too.
More clients would share each sync, which was not measured.

## The ring, which was not kept

[The patch](experiments/read-log-cost/ring.patch) appends to the files without a sync, and syncs a copy in one file that was written beforehand. It only times the idea, and has no replay. It gains about a tenth.
A real one needs checked records and a replay, about 70 lines, and each lap must sync every file that was touched. With 4,000 people, each with a file, that would be a stall unless it ran in the background.
It would also give those people one sync for a batch, where each file has its own today. Time that case first.

## Beside PostgreSQL 15

This is the comparison of `bin/rivals`, with 5,000 claims and a heap of 2 GiB, in thousands of reads for a processor second. The runs alternated.
The second run of the new code was no better than the old, and its worklist was three times as dear as in its first. The cause was not traced.

| | Before | Now | PostgreSQL, one run |
| --- | --- | --- | --- |
| Small claim, now | 2.6, 3.2 | 4.4, 3.2 | 14.9 |
| Small claim, as of | 3.1, 4.0 | 5.4, 3.6 | 14.4 |
| Large claim, now | 0.9, 0.9 | 1.8, 0.9 | 4.5 |
| Large claim, as of | 1.7, 1.9 | 2.8, 1.7 | 5.5 |
| Worklist | 0.7, 0.9 | 0.9, 0.3 | 33.0 |

## After the short path

The route was profiled again at `a97992f5`, to see whether a new design of its threads or its JSON could reach the aim. **None can, and nothing that was tried gained.**
[`Turns.java`](experiments/read-log-cost/Turns.java) read peers in turn, on four cores of a machine at a load of 55 to 75. Figures are processor µs for a read, at the median of 5 to 11 turns.

| 8 connections | Small claim | Large claim |
| --- | --- | --- |
| PostgreSQL 15, client and server | 15 + 51 | 65 + 150 |
| What twice its rate allows both ends | 33 | 108 |
| Varve's client alone, which parses HTTP and JSON | 34 to 38 | 121 to 144 |
| The peer | 115 to 121 | 332 to 349 |
| Varve's rate over PostgreSQL's | **0.43** | **0.46** |

So a peer that cost nothing would miss the aim. One that only made system calls, with the sync, and walked the claim would take about 62 and 195 µs, which is two thirds of PostgreSQL's rate.

| % of the peer's time | Small | Large |
| --- | --- | --- |
| The log's thread, two thirds of it in `fdatasync` | 22 | 14 |
| Reading, writing and waiting on sockets | 21 | 11 |
| Netty's codecs, the request and its token, which is under 1 | About 28 | About 14 |
| The pull | 10 | 32 |
| The reply's JSON | 5 | 11 |
| The hashes, and the rest of the row | 11 | 17 |

| Tried, each beside the unchanged peer | Small | Large | Why it lost |
| --- | --- | --- | --- |
| [Wait up to 0.3 ms](experiments/read-log-cost/gather.patch) for as many rows as there were readers | 137 against 118 | 355 against 332 | A third fewer small reads a second, probably as more threads sleep. Waiting 1 ms was worse. These peers had a shorter warm-up |
| [The network thread syncs](experiments/read-log-cost/sync-on-the-loop.patch), with no hand-off | 142 against 130 | 524 against 460 | Its other connections wait, and a hung disk would hang it |
| One network thread | 93 against 117 | 355 against 349 | One core then bounds a peer: a third fewer large reads a second |
| Both of those | 98 against 130 | 450 against 460 | Up to half of the reads a second are lost |
| Huge pages | 143 against 130 | 461 against 460 | |
| [A thread keeps its buffer for JSON](experiments/read-log-cost/less-garbage.patch), which was 28% of the garbage | 115 against 115 | 352 against 338 | |

JSON straight from the layers was not built again. The walk, the hashes and the JSON are a fifth of a small read and half of a large one, and [the earlier trial](experiments/direct-json) saved an eighth of the walk and the JSON.

Other loads move the cost far more than any of those did:

| A small claim | The peer's µs |
| --- | --- |
| 8; 16; 64 connections with one token | 118; 99; 70 |
| 16 connections, each with a token of its own, and so a file and a sync of its own | **155** |
| 8 connections, with writes going on and a peer that calls its relay, as one of a large database does | **212** |

Those two are the next steps, and `bin/rivals` shows neither. People who sign in need one sync between them, which takes the ring. And a read that calls a relay begins on the network thread,
starts again on a virtual thread, and is woken through the JDK's pollers, which together are about a quarter of its time. A platform thread for each busy connection would save that.
