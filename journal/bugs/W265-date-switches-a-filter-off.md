# W265: the text of a date switched a filter off

A model that tried the fixes of queries saw it once. The model that fixed it repeated it.

## How it showed

`(or-join [?c ?x] [(string? ?x)] [?c :claim/loss ?x])` kept every claim for `"2024-03-01"`. With a long attribute and `"7"` it filtered.

## Cause

Since C248, functions get the text of a date as it was given. That took in the tests of types.

## Fix

Those see the date, as the manual says, if the input meets a stored one and their own body has no other use for it. Without that last condition, `[(string? ?x)] [?c :claim/loss ?x]` was empty.

## What was tried or rejected

The first version did the same beside the day of an instant. A case of `MeantAnswersTest` failed, which guards such a comparison with `string?`. There the input stays a text.

## Test

`OptionalFiltersTest.aTextThatSpellsAValueSwitchesNothingOff`, which failed before.

## Cost

None.
