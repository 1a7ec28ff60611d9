# C106: waiting writes made a Java peer refuse every read

## Found by

A model that tested the fix of C88.

## How it showed

With the writer paused and 18,000 threads waiting in `transact`, a cached pull was `overloaded`.

## Cause

C88's limit counted every thread that waited through the host, for whatever reason.

## Fix

It counts only waits under a read's deadline. Waits for a newer basis, which also pile up while the writer is away, have a limit of their own that keeps no read out.

## Cost

None.

## Tests

`TimeLimitTest` and `BacklogTest`. The check writes_refuse_reads.
