# W318: a payment was saved after Java's conflict for its key

## Found by

A model that tested the clients.

## How it showed

A proxy held attempt 1 of a Python call. Java sent the same key and heard `CONFLICT`. The claim was approved, and the held request paid it.

## Cause

The refusal of a Java call or an import was stored as attempt 0.

## Fix

It takes [the next attempt](../settling-a-key.md).

## Cost

See that page.

## Tests

`FinalRefusalTest.aCallsConflictEndsTheAttemptThatIsOnItsWay` and `soDoesAnImports`, `testing/checks/saved_after_a_java_conflict.py` and `shared_keys.py`.
