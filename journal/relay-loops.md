# A relay's threads and its collector

## The problem

A relay answered everything on one set of loops. A claim takes about 100 µs there and a worklist up to a millisecond, so claims waited behind lists.
In a prototype, giving each its own loops took the whole-claim p99 from 2.2 ms to 1.4. Then the relay's collections led the slowest hundredth.

The figures here are from `bin/bench run`, with three or four reading peers and 12 to 20 million facts, on five cores of a machine whose load average was 60 to 90.
The peers' waits mean little there, so these are the relay's own times.

## Loops for claims

A caller's greeting ends with the connection's kind. The relay moves a connection for claims to other loops, and only then sends its own greeting. So no call is under way while it moves.
Handshakes stay on the loops for lists, and a crowd of new peers holds up no claim.

| Option | |
| --- | --- |
| A second port | Every cluster file and firewall would change. Not built |
| Sorting each request by its name | A hand-over for each claim, or the first wait is still behind a list. Not built |
| Loops without Netty, as in the prototype | The claim loop was 33% of a relay's time: the kernel 12, the answer 8, BoringSSL 4, and Netty and the JDK 6. A second server would save part of the last. Not built |
| **Netty's loops, and a kind in the greeting** | Kept |

## Loops of their own were not enough

**The guess was that a claim would then wait for nothing. It waited for a core.** Linux lets a running thread finish its slice of about 3 ms, be it a list, the collector or the compiler.
Since 6.12 a thread can ask for a shorter slice, and then interrupts the others as it wakes. That needs no privilege, and its share stays the same.

One relay had two cores, 2,500 reads and 600 transactions a second. The setting changed every 5 s, in five turns. These are the ms that threads waited for a core, by `schedstat`. The claim loop ran for about 780 of the 5,000.

| A slice of 100 µs for | The claim loop | The loop for lists and the receivers | The follower |
| --- | --- | --- | --- |
| Nobody | 493, 328, 300, 238, 235 | 268, 130, 136, 128, 106 | 44, 37, 35, 18, 24 |
| **The claim loop** (kept) | 158, 66, 61, 73, 76 | 344, 142, 115, 113, 167 | 57, 28, 39, 26, 59 |
| Every Java thread | 184, 132, 154, 181, 137 | 233, 112, 99, 178, 121 | 34, 11, 15, 58, 34 |

An earlier run gave 118, 113, 70 and 79 ms with no slice, 23, 39, 21 and 22 with 300 µs, and 19, 17, 23 and 21 with 100.

## Collections

**The guess was that claims and the feed made the garbage. They made a quarter of it.** Queries made half.
A reply is no longer copied to an array of its own before it is sent. A claim's layers are still copied once into the heap, and its headers are parsed into objects.

Nor does garbage decide what a collection costs. A young one took about 100 ms, of which 30 to 60 were a walk of the compiled code. So they are made seldom.

| A young collection every | Heap | Each takes, ms | Share of the time | µs for a read |
| --- | --- | --- | --- | --- |
| 4 s | 1.5 GiB | 36 to 55 | 1.1% | 6 |
| **15 s** (kept) | 5 GiB | 70 to 86 | 0.55% | 3 |

Each row is one run, at 100 MB of garbage a second. The price is memory: the heap's peak rose from 0.7 GB to 1.7. A small heap still collects when it must.

A save of the cache writes about 100 MB a second, and put each byte in three new arrays: more garbage than all the reads. It now copies from the pages into one buffer that it reuses. That was not timed.

## An idle relay that compiled for 22 s

The prototype's relay did so once, when load came after six idle minutes. The JVM drops code that has not run for a while, even with nine tenths of its room free.
Its log (`-Xlog:codecache=debug`) gave that while as 245 to 826 s, and it is shortest just after much compiling. That fits six minutes, so nodes now turn it off, with `NmethodSweepActivity=0`.

**The stall itself was not reproduced,** so this cause is likely and not shown.

| Run | What happened |
| --- | --- |
| 400 s at six reads a second, and then load | 62 methods were optimized in the next 40 s, against 1,100 when load first came |
| Two relays side by side, 520 s with no reads, and ten forced collections | The one with the JVM's default lost 92 of 1,930 optimized methods at once, and the other 34. Neither lost more |

A relay that has never had load is another matter. It rehearses claims, but cannot know the application's queries, and compiles about 1,300 more methods in its first minute. Its lists are slow meanwhile. They now hold up no claim.

## Relays that are all cold

[C157](bugs/C157-cold-relays.md) is still open. With two relays wiped under 1,200 reads a second, and every process on the same five cores, a fifth of the reads were refused and loading took 55 s, against 16 with no load.
Peers turn to storage, and each then does a relay's work for itself.

No order of loading can reach 60 s at full size. By [the earlier figures](relay-restart.md), a relay needs about 45 processor seconds for its third of the families, and 50 more to copy, compile and follow. Two cores give 120, which leaves little for misses of a millisecond each.
So loading has to become a copy, of families that indexers have packed. That was not built.
