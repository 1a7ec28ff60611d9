# W352: a second header was saved, and columns were swapped

## Found by

A model that tested loading, and had not written the code.

## How it showed

Two joined exports gave an entity with the key `number`, and insured and adjuster swapped.

## Cause

A header was known only in the same order and case.

## Fix

A row with the header's names in any order or case is a fault. So is one that starts with a byte order mark. [The design](../csv-read-as-meant.md) has the choices.

## Cost

None measured.

## Tests

`CsvTest`, `joined_csv_misread.py`.
