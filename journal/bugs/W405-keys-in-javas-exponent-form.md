# W405: CSV keys in Java's exponent form merged

## Found by

A model that tested the second fixes.

## How it showed

Two rows with the key `4.001234567890123E16` became one entity.

## Cause

A rounded key was known by the plus of its exponent, which Java does not write.

## Fix

A key with a point and an exponent of 15 or more is a fault too.

## Cost

None that was seen.

## Tests

`CsvTest`.
