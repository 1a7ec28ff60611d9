# C145: the results of many function calls ran the writer out of memory

## Found by
A model that fixed C136, following a lead about one huge result. That is refused in the worker, as it should be.

## How it showed
One transaction made 1,000 calls of a function that returns a text of 3 MB. The transactor ended with
`OutOfMemoryError`. The request itself was a few kilobytes.

## Cause
Each result is limited to 32 MiB, but a plan keeps them all, and their sum was first checked when the plan became changes.

## Fix
A transaction's calls may return 128 MiB between them. The call that passes that is `too-large`.

## Tried and failed
By reading only. A limit of 32 MiB would refuse transactions that fit in a frame, since operations spell out names and
frames do not. 128 MiB leaves over 130 bytes for each of a million operations.

## Cost
A transaction whose results are over four times the largest frame is now refused, even if most of them change nothing.

The limit is for one transaction. Many such transactions at once, or a node with a heap of a few hundred MiB, are not
covered.

## Tests
`ExtensionTest.callsEndOnceTheyHaveReturnedTooMuchInAll`. On real processes, the same transaction is now `too-large` at its 45th call.
