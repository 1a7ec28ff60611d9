# C216: a scan of an early past, or one odd query, held a relay

Found by a model that tested the read path.

## How it showed

As of an early transaction, a scan of four million later facts counted as a short query. A query of 14,000 columns kept a relay busy long after its answer.

## Cause

Steps were counted above the filter that drops later facts. And the relay worked out which columns held days after its budget had closed.

## Fix

`BlockStream` counts the rows of each block of a scan, below every filter, through the thread's `Deadline`. The search for days went with [W190](W190-day-as-text.md).

## Test

`CountedWorkTest.aScanCountsTheLaterFactsThatItPassesOver`.

## Cost

A row that a scan yields counts one more step, so a relay hands a scan back sooner. A first version counted a step for four rows, and the relay still ran a scan of 200,000.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
