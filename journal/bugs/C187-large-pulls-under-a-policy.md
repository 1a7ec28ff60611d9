# C187: pulls of a large entity under a policy deadlocked a peer

## Found by

A model that tested rights on a cluster.

## How it showed

Eight adjusters pulled one long note. All timed out, and so did every later pull of a large entity, while health said ok.

## Cause

Two threads at a time may decode a large entity. A pull judged the entity while it held such a turn, and judging decoded again. Two pulls then waited for each other, with no deadline.

## Fix

A pull judges an entity before it takes a turn, and asking of its fields afterwards only computes. The wait for a turn goes through the host, so it ends at the read's deadline. More turns would only have moved the deadlock.

## Cost

None was measured.

## Tests

`LargeRecordsTest.aCrowdPullsALargeEntity`, which hung before the fix.
