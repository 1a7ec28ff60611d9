# C136: A function that fills its heap bit by bit is never refused
Status: open

## Found by
A model that tested transaction functions. It is a remainder of C93 and C132.

## How it showed
A function that adds small maps to a list without end should be `too-large`. In four runs it ended as 504
`unknown-outcome`, and in a fifth as 503 `overloaded`. Beside it, sound calls waited up to 28 s, and plain writes up to
13 s. One huge array is refused as it should be. The runs had two cores of a heavily loaded machine; an idle one may
give a verdict.

## Cause
From the code and the writer's log: full collections stop the worker's beat. `WorkerProcess` counts 2 s of silence as a
disturbance, even when the call runs alone, and kills the worker after 5 s, mostly before it ends as out of memory. So
`Minder.awaitSlow` says `overloaded` in place of `too-large`, and the next try begins in the shared process again.

## Fix
None, and none was tried. One untested idea is to end the worker as out of memory once a collection leaves its heap
nearly full, before it thrashes. That must not refuse a call that fits in the heap.

## Cost
None: no code has changed.

## Tests
The check `function_that_grows.py` shows it. There is no JUnit test yet.
