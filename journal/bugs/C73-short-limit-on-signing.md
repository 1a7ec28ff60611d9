# A checkpoint or export with a short `timeoutMs` failed early

## Found by

A model that tested the fixes of the read path.

## How it showed

With `timeoutMs` of 0 to 50 they timed out, though the manual gives every read a second more.

## Cause

The limit on waiting for the basis was passed on as the limit of the whole call.

## Fix

The server waits for the basis first, and gives signing what is left and one second.

## Cost

With `sync`, the writer is asked twice. Not measured.

## Tests

`LongReplyTest.signingIsNotCutShortByTheLimitOnWaitingForTheBasis`.
