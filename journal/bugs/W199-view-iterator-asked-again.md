# W199: an iterator of a user's view skipped a row after a time-out

## Found by

A model that tested rights on a cluster.

## How it showed

An adjuster scanned 2,000 claims while the relay and storage paused. She asked again after each error, and got 1,999.

## Cause

The filter took a datom off its queue and then judged it. Judging fetches, and when that failed the datom was gone.

## Fix

`JudgedScan`, which the filtered and the strict view share, removes a datom only after judging it.

## Cost

None.

## Tests

`FailedStepTest.soDoesAScanOfAUsersView` fails each read of the scan in turn.
