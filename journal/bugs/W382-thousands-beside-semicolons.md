# W382: Another cell excused 12.500 beside semicolons

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

`CsvTest` had become weaker. Release 0.7.0 refused every `12.500` beside semicolons, and now one `0.125` excused the column.

## Cause

The new rule for commas had replaced the old one for other separators.

## Fix

The old rule and its case in the test are back. The column decides only beside commas.

## Cost

None against 0.7.0.

## Tests

`CsvTest`.
