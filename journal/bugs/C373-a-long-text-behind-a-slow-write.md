# C373: replacing a long text waited and failed behind another client's slow write

## Found by

A model that tested the write path.

## How it showed

Replacing 100,000 characters waited 10 to 12 s behind a slow function or a large deletion, and was then `overloaded`.

## Cause

Every request that held over 128 KiB, and every slow one that had missed two turns, stood in one line.

## Fix

Slow requests wait in [a line of their own](C445-slow-writes-refuse-each-other.md). Four requests may hold 8 MiB each, beside the one that may hold 128. [The design](../stale-reads.md) has more.

## Cost

What such requests may hold together has grown by a quarter, to 5/32 of the writer's heap at most.

## Tests

`BesideOtherWritesTest.aLongTextIsReplacedWhileASlowFunctionKeepsBeingOvertaken` and `long_text_waits_behind_slow_write.py`.
