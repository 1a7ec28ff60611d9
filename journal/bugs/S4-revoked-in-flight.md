# S4: calls that began before a revocation went on

## Found by

A model that tested the guards.

## How it showed

After "Revoked", a write whose body came 10 s later was saved, a waiting read returned a later fact, and a stream of 30 MB ran to its end.

## Cause

A token was checked only on the head of a request.

## Fix

A call keeps its token. It is checked again when the body is whole, before each part of a reply leaves, and every second while a read waits. A write that waits for a transactor is checked as it waits, and is then sent no more. It gets `unknown-outcome`, since an earlier attempt may have been saved, and no refusal ever replaces an acknowledgment.

An attempt that has already left the peer is not called back. That needs the token at the writer, which is what is left of S3.

## Cost

One more look at the tokens for each call and each part. Not measured.

## Tests

In `ServerTest`: `aReadInProgressEndsWhenItsTokenIsRevoked`, `aWriteWhoseBodyComesAfterARevocationIsNotRun` and `aWaitingWriteIsSentNoMoreOnceItsTokenIsRevoked`. `StreamTest.aStreamEndsWhenItsTokenIsRevoked`. The check `revoked_in_flight`.
