# C375: a slow function that read the past was never saved while anybody wrote

## Found by

A model that tested the write path.

## How it showed

A function of 150 ms that read one number as of a fixed t was `overloaded` after 3 s.

## Cause

Any call of `t()` or `tAt` counted as a read of the moment, and the functions' process tests each `asOf` by asking for its `t()`.

## Fix

They count only if they can tell where the present is.

## Cost

None.

## Tests

`BesideOtherWritesTest.aSlowFunctionThatReadsThePastIsSaved` and `function_of_the_past_never_saved.py`.
