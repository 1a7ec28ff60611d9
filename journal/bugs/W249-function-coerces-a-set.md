# W249: a function's reads took a set for a tuple

## Found by

A model that tried to break the fixes of writes.

## How it showed

A function passed `#{51.5 7.4}` through `coerce`, and `[7.4 51.5]` was saved. `lookup` and `resolve` took a set for a list too.

## Cause

The fix of W232 tested for a set only in a transaction's data. The mark was also lost on the way from a function's JVM to its node.

## Fix

`Names` and `SoughtValues` refuse a set. `RemoteDb` refuses one before it sends a value or a scan's bound.

## Cost

Each such value is walked once more.

## Tests

`FunctionReadsTest.aSetIsNoTupleOrLookupRef` and `WorkersTest.aFunctionsReadTakesNoSetForAList` failed before the fix.

The finder's script passed in one run on real processes.
