# S120: a cancellation that was run again ended every request

## Found by

A model that tested the fixes of erasure.

## How it showed

One of two requests was cancelled, which failed on a primary without its standby and was run again after a failover. Restoring that primary's backup then showed the person in clear.

## Cause

The stores together had the cancellation twice. The second named no standing request, so it was taken for one of 0.7.0, which ends them all.

## Fix

A cancellation that leaves a request standing is stored and signed as `WITHDRAW`, which ends only the request that it names. In Varve it still reads `CANCEL`.

No rule over the old steps would do: erase a, cancel a, erase b, cancel a is live if 0.7.0 wrote it, and erased if the second cancellation is a repeat.
Writing the other requests again after a cancellation would keep 0.7.0 working, but would show an auditor requests that nobody made.

## Cost

0.7.0 cannot parse such a step. Its sweep fails from then on, and so do its steps on that subject, and its reads of that subject once every request is cancelled.

## Tests

`StandingTest`. On real processes, `repeated_cancel_revives`.
