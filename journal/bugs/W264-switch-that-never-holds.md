# W264: an input was excused by a switch that did not hold

A model that tried the fixes of queries saw it once. The model that fixed it repeated it.

## How it showed

`(or-join [?c ?x] [(contains? #{"all" "7"} ?x)] [?c :claim/status ?x])` gave no rows for the JSON list `[7.0 "2024-03-01"]`. It had been refused before [C248](C248-optional-filters-refused.md).

## Cause

The check before a run compared 7.0 with `"7"` as they were written, and excused it. The run read `"7"` as a keyword, since the other branch meets one, and found them unequal.

## Fix

Where all sides of a test for equality are inputs, a constant is also compared as it was written. So the switch holds.

## Test

`OptionalFiltersTest.aFilterIsOffOrSelects`, which failed before.

## Cost

None to speak of.
