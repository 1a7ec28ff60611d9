# C146: speculations with a short time limit could start any number of loops

## Found by
A model that read how slow calls are counted. It was shown in a simulation, and not on real processes.

## How it showed
Of 100 callers in a row that each waited 50 ms for a call of 20 s, every one started its call. The limit is one for each core.

## Cause
A call was counted as slow by the thread that waited for it, after a second. If that thread's deadline came first, nobody counted it.

## Fix
A call that still runs when its caller leaves counts as slow from then on, until it ends.

## Cost
While more such calls of one function run than there are cores, others of it on that peer are `overloaded`. A sound call
ends at its next read, so it counts only briefly.

## Tests
`FunctionRunnerTest.callsThatOutlastImpatientCallersAreLimitedUntilTheyEnd`.
