# C154: a function that threw a bare `Throwable` was not answered

## Found by

A model that tested the fix of C148.

## How it showed

Such a call waited for 30 s, and was then `too-large`, as if it had not returned.

## Cause

Only an `Exception` or an `Error` was caught, so the call's thread died and sent nothing. Code in other languages of the JVM can throw any `Throwable`.

## Fix

Any `Throwable` refuses the transaction.

## Cost

None.

## Tests

`WorkersTest.aBareThrowableRefusesItsTransaction`.
