# C364: a backlog of writes that never drains

## Found by

The first attempt at 500 peers on 5 billion facts. 507 new peers sent what was due at once, to a writer that had just restarted. A model that tested the limits of writes then repeated it on one machine.

## How it showed

At full size, writes had not recovered after three minutes. There were ten takeovers, and one writer saved 3,000 requests a second while it turned away 10,000 to 21,000.
On one machine, after an outage of 30 s, a writer saved 3 to 6% of its best rate, and its backlog grew. No loss or wrong answer was seen.

## Cause

Refusing took the time that committing needed. A refusal waited behind the admitted requests, and was then a task of the stage that appends, whose queue had no bound. Peers sent all that they were given.
Overload was also taken for a slow writer, and each takeover made it worse. Cold transactors, which were the first guess, were not needed.

## Fix

A request is refused as it arrives, refusals are confirmed together, and a peer that was refused holds writes back. [Admission](../admission.md) has the design, what failed and what is left.

## Cost

In an overload a saved write takes about 500 ms, and one that its peer holds fails only at its time limit. A refusal waits up to 10 ms more.

## Tests

`BackPressureTest`, `BacklogTest`, `SlowWriterDetectorTest`, `WriterClientTest` and `backlog_never_drains.py`.
