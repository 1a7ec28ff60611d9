# C262: a peer refused every token for a second after its clock was set ahead

## Found by

A model that tested faults of hosts on a cluster. No release had the bug.

## How it showed

A clock that was an hour slow was mended. Calls were `unavailable`, as if the log group had been out of reach for five minutes.

## Cause

The tokens' age counts the wall clock, so that a machine's sleep counts. A step of the clock looks the same, and the peer refused without asking.

## Fix

When only the wall clock has ended the lease, the peer asks the log group at once. New requests and finished replies wait for that, for a second at most, and once for each lapse.
A stream under a policy still ends as `invalid` then if its rights may have changed, since a step cannot be told from a sleep.

## Cost

A few more readings of the clock for each HTTP call.

## Tests

`PolicyTest.callsWaitWhileTheTokensAreRenewedAfterALeapOfTheClock`. `AccessWatchTest.afterALeapOfTheClockTheLogGroupHasOneChanceToRenewIt` was written with the fix.
