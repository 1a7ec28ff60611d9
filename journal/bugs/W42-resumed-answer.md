# W42: an iterator skipped rows after a failure

## Found by

A model that tested the clients.

## How it showed

With storage away for some seconds, an iterator threw, was asked again, and ended normally without 128 rows of a query, or a whole attribute of a scan.

## Cause

`Answer` took a batch's rows before it pulled them, and `Datoms.concat` took the next scan before it had opened it.

## Fix

Both keep their place until the step has succeeded. A streamed answer whose files fail cannot find its place again, so it stays failed.

## Cost

Not measured. No format or protocol changed.

## Tests

`FailedStepTest` and `TieredDbTest.aScanThatFailsAtAnyStepGoesOnFromTheSamePlace` fail queries, streams, the log and every index at each step. The check
resumed_answer.
