# W280: a Java call's long refusal was repeated without its values

## Found by

A model that tried to break the day's fixes.

## How it showed

A Java swap of a text of 5,000 characters was refused. Its copy over HTTP got no `expected` or `actual`.

## Cause

[W257](W257-refusal-repeated-in-other-words.md)'s fix kept long replies only for requests over HTTP.

## Fix

That exception is deleted.

## Cost

A Java call with a key of its own now shares W257's costs: a long refusal waits for a segment, and is `overloaded` past 2 MB a second.

## Tests

`FinalRefusalTest.aCallsLongRefusalIsRepeatedWholeToANumberedCopy` failed before the fix.
The finder's script passed in one run on real processes.
