# C212: a step of the log on a view had no time limit

## Found by

A model that checked a record of calls under faults.

## How it showed

One `next()` of a view's log took far longer than its five seconds while fetches were slow.

## Cause

Each fact of the transaction was judged under a time limit of its own, one fetch after another.

## Fix

`FilteredLog` gives a step one limit, and fetches for 256 facts at a time. A step that fails keeps what it has judged, so a large transaction is still read in the end. A view's `db` and `export` also had a limit for each of their parts, and now have one.

## Cost

A step can be `timeout` where it used to be slow.

## Tests

`FilteredViewTest.aStepOfTheLogHasOneTimeLimitAndTheNextGetsFurther` and `everyReadEndsInTimeWhileStorageIsSilent`.
