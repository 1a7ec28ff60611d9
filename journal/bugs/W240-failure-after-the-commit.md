# A failure after the commit could say that nothing was saved

## Found by

A model that compared the manual with the promises.

## How it showed

Promise 10 says that only `unknown-outcome` or silence leaves a write open, and the page on HTTP added a status of 500. With injected failures, a saved write got `internal`, `corrupt` or `unavailable` over HTTP, and a Java caller got `CORRUPT` or a bare `Error`. It was not shown on real processes.

## Cause

The server passed on whatever was thrown while it made its reply. The peer passed on a code that it did not expect, and an error from sending, after which the request could still leave.

## Fix

All of those are `unknown-outcome`. A request whose sending fails is sent no more. The node still logs the cause.

## Cost

A bug that strikes before a write is sent is called `unknown-outcome` too. A Java caller whose heap has no room even for that exception still gets the `OutOfMemoryError`.

## Tests

`SavedWriteTest`, and in `WriterClientTest` `aFailureThatMayHaveFollowedTheCommitLeavesTheOutcomeOpen` and `soDoesAHeapThatFillsAsTheRequestLeaves`. All failed before the fix.
