# Counting memory before it is decoded

## The problem

[The budget](heap-budget.md) counted a history once a read had it. On the way there it was blocks, rows, a reply and a layer, and nothing bounded how many were on the way (C377, C378).

## The workroom

Each node has one `Workroom`, of a quarter of the budget and 96 MiB at most. What is in it counts in the budget, so caches shrink and large reads are refused meanwhile.

| Work of over 256 KiB | Its size is known from |
| --- | --- |
| A fetch from the runs | Its rows so far. Its place doubles as they grow |
| Large blocks | The manifest, as before. They had a semaphore of their own |
| A reply on a caller's own connection | The message's length |
| Unpacking a reply | The layers' heads |

Nobody waits for a place while holding one. A fetch that cannot grow drops what it has, and queues for the size that it found. Unsent replies to other nodes now count in the budget too.

| Option | Why not |
| --- | --- |
| Refuse when the room is full | It refuses loads that a short wait would serve |
| Start every fetch again at 256 KiB | It would cost ordinary batches a second round trip, with the room empty |
| Have the relay say a reply's size first | It needs a new call, which 0.7.0's relays do not serve |
| Size the room by recent fetches | That was the relay's rule. The first crowd passes it |

## Wrong at first

The guess was that a history goes from the workroom to its count in microseconds, so few could be between them. With the workroom alone, 200 threads still had 323 `OutOfMemoryError`s.
Three dumps showed 71 to 141 of them at the lock of `HeldHistories`, each with an unpacked claim. That lock was held while caches were resized. Counting now takes no lock, and one thread tells the budget for all.

## Still uncounted

A reply on the shared connection is counted only when its caller wakes. A peer has 64 turns, so if every carrier of virtual threads is busy, that many replies can wait.
