# W417: CSV keys such as `4,00123E16` merged

## Found by

A model that tested the third fixes of totals, imports and SQL.

## How it showed

Two rows with that key, or with `4.00123E12`, became one entity.

## Cause

With no plus, a rounded key was known only by a point and an exponent of 15 or more.

## Fix

A point or a comma, and an exponent of 10 or more, are enough.

## Cost

A text of that form is doubted as it is with a plus.

## Tests

`CsvTest`, and `keys_in_short_exponent_form_merge.py`.
