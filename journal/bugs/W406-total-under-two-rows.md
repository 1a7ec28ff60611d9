# W406: a total under only two rows was saved

## Found by

A model that tested the second fixes.

## How it showed

`Total,1517.75` was saved under `north,1200.50` and `south,317.25`.

## Cause

A full last row needed three rows above it, since 100, 200, 300 is data.

## Fix

Two are enough for a sum that is unlikely by chance, unless its key is like the one above.

## Cost

A file of three rows whose last is such a sum needs that row in another file.

## Tests

`CsvTest`.
