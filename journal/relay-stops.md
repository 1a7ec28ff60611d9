# A relay's stops

## The problem

With [500 peers](five-hundred-peers.md#why-the-slowest-were-slowest), a relay stopped for 190 ms while its heap grew. Relays also fell silent for over 25 ms every 5.2 s, each at a phase of its own.

## What a serving thread waits for

One relay with a heap of 1.4 GiB served 1,200 reads and 600 transactions a second. Its cache was cut to 100 MB, so that it read its copies of segments. Other work kept the disk busy. The whole cluster shared four cores, which were overloaded for a minute or two of each run.
About every 2 ms, a sampler took the kernel's stack of each serving thread, the follower and the timers' thread, if it was in an uninterruptible wait.

| Samples | A growing heap, in 420 s | **A fixed heap,** in 140 s |
| --- | --- | --- |
| In `fallocate`, behind another thread that was growing the heap | 134 | None |
| On the lock of the memory map | 4 | None |
| On a file | None | None |

ZGC's heap is one file in memory. The thread that finds no free page extends it, and every other that needs a page waits for that file's lock. On these virtual machines that takes about 0.7 s for each GB, or 22 ms for a page of 32 MB.
After five minutes ZGC gives back what it has not used, so a change of load starts that again.

## What was chosen

| Role | Its heap | Why |
| --- | --- | --- |
| A relay | Is taken whole at the start, and kept | Under the standard load it fills up anyway: 4.8 to 5.0 of 5.1 GB |
| Storage nodes and transactors | Grows, and is kept | Their limit is half of the machine, and they used a fraction. A log member's still grew by 50 MB in those 420 s, and a warm transactor's by under 16 |
| Any node of `varve up` | As before | They share a machine with other work |

The price is a relay's start. A bare JVM with 3.6 GB took 2.6 s, and 4.5 if it also touched each page, which was not kept: a first touch delays only its own thread, by microseconds.
When all relays restart at once, their peers are without them for that much longer, which was not timed. `bin/bench run` gives its relays a small first heap of its own, so its figures do not show this change.
Growing the heap from Java in the background was not built, since it would hold the same lock.

**What keeping the heap gains for commits was not measured.** A heap that has reached its size has no more such stops, but one that is still growing has.

## The 5.2 s

It is still not traced. These guesses were wrong:

- **The file system's journal.** These disks have none.
- **A serving thread that waits for the disk.** It reads a copy only with `RWF_NOWAIT`, maps no file, and writes only a rare line of its log. The samples above agree.
- **Write-back that holds up the machine's network.** One machine wrote 4 MB/s with no sync, while another sent it an echo every 2 ms for 70 s. The six gaps of over 15 ms had no rhythm.

What fits best is the heap again. A relay that makes 6 MB/s of large arrays, as its copies of segments are, needs a new page of 32 MB every 5 s, and that takes about 25 ms.
The silences came in the relays' first run and not in their second, when their heaps had grown. With a fixed heap, [half an hour on separate machines](five-billion-and-five-hundred.md#why-the-slowest-were-slowest) showed no such rhythm. That fits the guess, but had no control.
