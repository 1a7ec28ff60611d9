# C41: a standby that lacked a function took over, and never handed back

## Found by

A model that tested the faults which the project's own journal and manual admit.

## How it showed

After a pause of the only transactor that had a function, every call of it was `invalid`, and the gauge of missing functions fell to 0.

## Cause

A standby only logged what it lacked, and forgot that when it took over.

## Fix

A transactor remembers what each other has had as the writer, for as long as that still has it. Calls of those are `unavailable`. After such a call the writer steps down, once a standby answers that has all its functions too.

## Cost

One more change of writer, at most once in 20 s. A transactor that never saw the other write knows nothing of its functions, and still says `invalid`.

## Tests

`FailoverTest.aWriterMakesWayForItsPredecessorIfItLacksAFunctionOfThats`. The check `standby_lacks_function`.
