# C38: sending a large saved transaction again killed both transactors

## Found by

A model that tested the faults which the project's own journal and manual admit.

## How it showed

A transaction of 300,000 idents, sent again once it was indexed, ran the writer and then the standby out of memory.

## Cause

Preparation fetched every unique value of a request in one call, and only then looked at its key.

## Fix

A request of over 8 KiB has its key looked up first, and nothing else is done if that is saved. All that a writer or its understudy fetches ahead goes in slices of 32 entities or 512 look-ups.

## Cost

One more round trip for a long request whose key the filters do not rule out, and one for each slice. Not measured.

## Tests

`RetryTest.aLongRequestThatIsSavedFetchesOnlyItsKey` and `aWideRequestIsFetchedForInSlices`. The check `resend_of_large_transaction`.
