# L79: Rounded keys still merged records

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

Two rows with the key `4.00123456789012E+016` became one under `"null": ""`, which the manual's mapping has. So did two with `4.001234567890123e+16` under any mapping.

## Cause

That setting turned the check off, and the check knew only a capital E.

## Fix

Either letter counts. The setting excuses only a short key such as `4E+16`, and only once in a column.

## Cost

A file with two true keys of this form must be split, and a long one cannot be given as CSV.

## Tests

`CsvTest`.
