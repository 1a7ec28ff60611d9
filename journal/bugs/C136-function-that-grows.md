# C136: A function that fills its heap bit by bit was never refused

## Found by
A model that tested transaction functions. It is a remainder of C93 and C132.

## How it showed
A function that adds small maps to a list without end should be `too-large`. It ended as 504 `unknown-outcome` or 503
`overloaded`, however often it was sent. Beside it, sound calls waited up to 28 s, and plain writes up to 13 s.

## Cause
- A JVM whose heap is nearly full collects it a dozen times or more before it gives up. That took 20 s, and a verdict
  needs two runs within 30 s. Every try began in the shared process again.
- A process that ran one call alone was killed after 5 s of silence, which one collection can take on a busy machine.
- Any two calls of the process that had ended ran again, so the one at fault might not.
- A peer waits half of its time for an attempt, and then sends another. That waited behind the first, and ran the
  function anew. So a verdict that took over 15 s reached nobody. The same held for a function that loops.

## Fix
- The worker's heap is an eighth larger than the limit, and it ends as out of memory after the first full collection
  that leaves more than the limit (`WorkerHeap`). So a call that fits is never ended, and has room to work.
- A process with one call may be silent for 20 s.
- The two oldest calls run again. If one had already run for 10 s and gets no verdict in time, its next try begins alone.
- An attempt that waited behind the same request takes over its overrun of time or heap. It is still looked up and
  refused by the serial stage, as any other. So is a later copy over HTTP, whose kept verdict is `too-large`. Without that, a client
  that waited 30 s at a time never heard of a loop.

## Tried and failed
Other collectors, on 1 GiB and two busy cores. G1 and ZGC gave up on the check's list after 7 and 9 s, but took over 25 s on a
linked list. The parallel collector, with its overhead limit, took 28 s, and Shenandoah over 40 s.

With only the first three parts, the check still ended as `unknown-outcome`, though the writer had its verdict after 15 s.

## Cost
The worker may take an eighth more memory. Its young generation is at most a sixteenth of the limit, and soft references
are cleared sooner. A keyed write over HTTP looks for a kept verdict once more. A model that tested the fix found functions that allocate much up to twice as slow, most likely by that small young generation. One that had taken 26 s passed the limit of 30.

Calls beside such a function still wait for its collections in the shared process. On four busy cores the check now
gave `too-large` after 25 s, and the longest sound call took 5.6 s. A plain write took 0.3 s, and in earlier runs of the
same worker up to 2.7 s.

## Tests
In `WorkersTest`: `oneThatFillsTheHeapBitByBitIsRefusedBeforeItThrashes`, `oneThatNearlyFillsTheHeapIsNotRefused`,
`afterARunAloneThatBeganLateTheNextTryBeginsAlone` and `theOldestCallsOfAProcessThatEndsRunAgain`.
In `FunctionTest`: `resendsThatWaitedForAnOverrunDoNotEachRunItAgain` and `aCopyThatComesOverHttpAfterAnOverrunDoesNotRunItAgain`.
The check `function_that_grows.py`, which runs when it is named.
