# C132: other transactions' looping functions stopped all writes for a minute

## Found by

A model that tested the fix of C93, which caused it.

## How it showed

With one looping call and two that filled the heap, a plain write waited 30 s, and sound calls got `too-large`. Looping calls alone did the same. So did a pause of the process that runs functions.

## Cause

When that process ended, its calls ran again one at a time, and a looping one kept the turn. Giving up a loop also ended the process for all. The wait counted as the function's own time.

## Fix

No call waits for another. Two run again, each in its own process, and the rest are `overloaded` at once. A process with a call that was given up takes no new ones, and is ended when its others have returned.

The process sends a beat four times a second, and is ended after 5 s without one. A call that runs out of time within 30 s of such an end, or of 2 s of silence, is `overloaded` and not `too-large`.

Three smaller differences from a call within the node are gone too. A function's INFO lines reach the log, an `OutOfMemoryError` that it throws is `overloaded`, and null as a value or an entity is `invalid`.

## Cost

A call that fills the heap may take several tries to be told `too-large`, and each makes the calls beside it `overloaded`. A paused process holds calls up for 5 s, those of the serial stage among them.

## Tests

`WorkersTest`. The check `loops_in_the_worker`.
