# W378: `varve transact` saved a request with attempt -1

## Found by

A model that tested the fixes of the clients.

## How it showed

A file with `"attempt": -1` was saved, though that attempt never commits.

## Cause

The command took the answer to its user's inquiry for a refusal, and sent the next attempt.

## Fix

It reports that answer, and sends nothing more.

## Cost

None.

## Tests

`AttemptsTest`, and `testing/checks/transact_commits_an_inquiry.py`.
