# What a slow pipe has given is not saved until more comes
Status: open

## Found by

A model that fixed the log.

## How it showed

One transaction was piped to `varve import --key k -`, and was saved only when the pipe closed. Nothing is lost or reported as saved.

## Cause

The encoder lists several batches ahead, the check of order reads up to 65,536 transactions ahead, and a call is sent only once it is full. Each blocks on the input.

## Fix

None yet. The input needs a task of its own, so that each stage can go on with what it has after a short wait. The check of order then looks less far ahead, which needs a decision.

## Cost

None.

## Tests

`ImportTest.whatHasArrivedIsSavedWhileItsInputIsQuiet` is expected to fail.
