# C148: a function that refused without a message was never answered

## Found by
A model that tested transaction functions.

## How it showed
A function threw `VarveException.invalid(e.getMessage())` for an exception that had no message. Seven of eight callers were still
`unknown-outcome` after 60 s, and a plain write waited 30 s.

## Cause
`VarveException.getMessage` threw for null. In the worker, both ways of reporting a failure read it, so the call's thread died and sent nothing.

## Fix
Such an exception says "no reason was given". If a failure cannot be printed at all, the worker reports its class.

## Cost
None.

## Tests
In `WorkersTest`: `aFailureHasTheCodeThatItWouldInTheNode` and `aFailureThatCannotBePrintedStillRefusesItsTransaction`. On real processes, the seven callers are now `invalid` at once.
