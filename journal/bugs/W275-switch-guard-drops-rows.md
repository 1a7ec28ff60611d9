# W275: the guard of a switch dropped another branch's rows

Found by a model that tried the fixes of queries.

## How it showed

One body of a rule tested an input, and got another parameter from a second rule. The next body lost its rows, or was refused for a `not` that nobody had written. Release 0.5.0 was right.

## Cause

It came with the fix of C287, which took such a body for a switch. Its negated copy then joined the results of both bodies.

## Fix

No call or rule of a switch may give a parameter a value. Besides the input, they may only read one whose facts the rule asks for.

## Test

`OptionalFiltersTest.aBranchThatTestsAnInputTakesNoRowsFromAnother`, which failed before.
