# The peer on Java 21

## The problem

A trial of adopting Varve stopped at `class file has wrong version 69.0`. The peer lives inside applications, and those run on 21.
It used three newer things: unnamed variables, scoped values and foreign functions. Java 17 would also need about 350 patterns
rewritten and a replacement for virtual threads, so it was not tried. Such applications can use HTTP.

## What was decided

**One build.** The peer's nine modules compile with `--release 21`, so the compiler refuses anything newer. A multi-release jar
would have kept the native read on 25, at the price of two code paths, one of which no server would ever run. Tests and servers stay
on 25, and so does `Embedded`, which holds a storage node.

**Native calls moved to the module `linux`.** A host is now handed its data directory, already open, in place of a path. A peer
still sweeps away the files of dead relays. It tries their locks through the JDK, whose kind of lock conflicts with the native kind.

**Scoped values became thread-locals** that are restored in `finally`. Simulated fibers share a thread (see
[C7](bugs/C7-read-deadline.md)), and the simulated host already keeps each fiber's deadline. But a non-blocking attempt that was suspended in a simulated
disk call passed to the next fiber, and ended that fiber's wait. The simulation now gives such an attempt up before it suspends.

## Reading the relay's file

Processor time of one read, in microseconds, in three runs on three shared cores. The programs are in
[experiments/java-21](experiments/java-21).

| Way | 64 bytes | 4 KiB | 64 KiB |
| --- | --- | --- | --- |
| Native `pread` | 0.54, 0.57, 0.62 | 0.68, 0.65, 0.76 | 3.6, 4.0, 4.2 |
| A pool of `RandomAccessFile`s, in turn with the row above | 1.12, 1.05, 1.09 | 1.30, 1.24, 1.21 | 5.3, 5.3, 5.0 |
| Native `pread` again | 0.49, 0.64, 0.51 | 0.54, 0.67, 0.53 | 3.2, 4.4, 3.5 |
| **A pool of channels**, in turn with the row above | 0.71, 0.66, 0.61 | 0.63, 0.69, 0.82 | 4.9, 5.4, 5.1 |

The first pool was chosen on a wrong guess: that the file is read only when the peer's cache misses, so that a second system call, for
`seek`, would not show. In fact every `db()` reads it once. A cached claim went from 3.4, 4.3 and 3.4 µs to 3.1, 5.4 and 4.4.

A channel reads at a position in one call. It had been [ruled out](shared-files.md) because an interrupt closes it for every
thread. With a channel for each read that is under way, an interrupt closes only that one, and the read is made again.

## What it costs

A small claim, pulled by its number on one thread, with the answer checked. Microseconds of processor time, in four alternating runs:

| Build | From the peer's cache, median | First read, from the file, with cold code |
| --- | --- | --- |
| Before, on 25 | 4.2, 5.1, 4.8, 4.7 | 25, 29, 33, 29 |
| After, on 25 | 4.3, 4.7, 5.2, 3.9 | 31, 32, 31, 35 |
| After, on 21 | 5.9, 5.0, 4.4, 4.7 | 45, 25, 32, 35 |

On 25 the cached read shows no loss above the noise. The first read may be a tenth dearer. Three earlier runs that took means over a
second each were noisier: 3.8, 4.7 and 3.5 before, and 6.2, 4.6 and 4.5 after.

## A deadlock that only 21 has

On 21 a virtual thread that holds a monitor keeps its carrier while it waits. `Host` forbids blocking under a lock, so this was
expected to be harmless. A trial ran 6,000 tasks, 300 at a time, that each wrote, pulled, queried and diffed. All answers were right,
but Flight Recorder showed 12 pinned waits. Those that were looked at were at the lock of a timer's queue.

Other virtual threads wait for that lock without a monitor. When it is the turn of one of those and every carrier is pinned, nothing
moves again. `testing/checks/PinnedTimers.java` does only that, and was stuck at its first run. Timers are now set and cancelled
under a monitor, so every waiter keeps its carrier, and it passed three runs of three. `bin/test-install` runs it on a real JDK 21.

## Not tried

The density test and the fault tests have not been run with peers on 21. An application's logging library may have a lock of the same
kind, which the peer could meet if it logs while it holds a monitor.
