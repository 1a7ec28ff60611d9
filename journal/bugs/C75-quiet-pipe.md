# An import from a quiet pipe gave up at the first change of writer

## Found by

A model that read the operator's tools.

## How it showed

After three minutes with no input, one failed call ended the import as `unknown-outcome`.

## Cause

Its patience ran from the last acknowledgment, even while it had nothing to send.

## Fix

Time spent waiting for input does not count.

## Cost

None.

## Tests

`ImportTest.theTimeForWhichItsInputWasQuietDoesNotCountAgainstTheWriter`.
