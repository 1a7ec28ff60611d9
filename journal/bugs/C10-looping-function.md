# C10: a few calls of a function that never returns stopped all writes

## Found by

A model that tested the log group and the writer.

## How it showed

Four calls that followed a ring of links, on two processors, stopped every write for good, with no failover.

## Cause

Functions ran on virtual threads, which nothing preempts, with no time limit. They took every carrier thread, and the watchdog needed one too.

## Fix

`Minder` runs a transaction's functions or predicates on a platform thread, and refuses the transaction as `too-large` after 30 s. Their database is a proxy that throws once nobody waits, which ends any loop that reads. A name with more slow calls than cores is `overloaded`, so they cannot take every place in preparation. A peer's speculation is minded in the same way.

## Cost

One hand-over between threads each time that a transaction with functions or predicates is planned or judged, and a reflective call for each of their reads. Not measured. A function may take 30 s, where the writer stepped down after two minutes. A loop that reads nothing keeps its thread until the process ends.

## Tests

`FunctionTest`. The check `looping_function`.
