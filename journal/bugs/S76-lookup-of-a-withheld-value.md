# S76: a lookup ref confirmed a guess at a withheld value

## Found by

A model that tried to break the fixes of rights. No release had the bug.

## How it showed

In `with`, a wrong guess at a withheld unique value was a conflict, and the right one was `forbidden`.

## Cause

[W171](W171-checks-with-hidden-facts.md) made the guard's view strict, and the test for a hidden holder still used it.

## Fix

That test uses the filtered view. Only functions and specs use the strict one.

## Cost

None.

## Tests

`WithholdingTest.aLookupRefConfirmsNoGuessAtAWithheldValue`.
