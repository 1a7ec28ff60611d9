# C138: after a `recover` that lost signed transactions, a failed export gave no way on

## Found by

A model that tested the operator's tools.

## How it showed

Exports and checkpoints failed, as they must until `varve rekey`, but said only that the indexers had timed out.

## Cause

The message that names `rekey` comes from comparing the log with what was signed. While the log is the shorter, the signer first waits 5 s for the missing transactions, and its caller has left by then.

## Fix

In a recovered database, a peer that gets no signature names `rekey`, and says when that is the way on.

## Tried and failed

By reading only: the signer could refuse at once. But it cannot tell a lost transaction from one that another signer has seen a moment before its own log member has.

## Cost

The hint also comes when the indexers of a recovered database are only down. The code stayed `unavailable` or `timeout` until the log was as long as what was signed. [C150](C150-log-shorter-than-signed.md) has fixed that, and removed the hint.

## Tests

`RecoveryTest.signingSaysHowToGoOnWhetherTheLogIsShorterThanWhatWasSignedOrDiffers` in audit.
