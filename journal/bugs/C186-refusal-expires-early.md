# After a writer with a slow clock, a resend lost its first reason

## Found by

A model that checked a record of requests against the promises.

## How it showed

A refused request was sent again after a failover, and got `refused-before` in place of its conflict.

## Cause

A stored reply's expiry was a date by its writer's own clock. A reply of over 4 KiB was not stored at all.

## Fix

Writers date and expire replies by most log members' clocks, in `LogClock`. A long reply is stored with its code, reason and place, and without its values.

## Not chosen

Giving every reply ten more minutes at each takeover would keep refused values for ever under frequent failovers.

## Cost

A writer that refuses asks the members at most every 20 s, and waits up to 250 ms for them. Until they first answer it goes by its own clock. A reply whose secret no keeper took before a failover is still lost.

## Tests

`FinalRefusalTest.aRefusalIsRepeatedThoughItsWritersClockWasBehind` and `aRefusalThatIsTooLongToKeepIsRepeatedWithoutItsValues`.
