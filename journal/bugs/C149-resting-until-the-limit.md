# C149: a short query rested until its time limit

## Found by

A model that tested the operator's tools.

## How it showed

A count that takes 20 ms timed out after 5 s, 8 times among 46,278 reads, beside writers on a busy machine. A dump of the threads showed it resting.

## Cause

A query rests for other reads once it has run for 100 ms, by the clock. So one that is descheduled or paused once counts as long. It then waited until the peer's debt of pauses was paid, which takes up to 20 s.

## Fix

No query rests once half of its time limit has passed. One that needs less than the other half is never failed by rests.

The records of clients' requests have queries that timed out on peers that had just started, under C24. Some may have had this cause. That was not shown, and `--spare-storage` [still fails](../reruns.md).

## Cost

In the second half of its time a runaway query causes pauses for the other reads on its peer. Not measured.

## Tests

`BudgetTest.restsLeaveAQueryHalfOfItsTime`, which timed out without the fix.
