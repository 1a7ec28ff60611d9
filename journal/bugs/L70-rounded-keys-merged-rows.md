# L70: keys that a spreadsheet had rounded merged rows

## Found by

A model that tested loading, and had not written the code.

## How it showed

Two policy numbers were both `4.00123456789012E+016`, and became one policy.

## Cause

Nothing was checked of a string.

## Fix

That form is a fault in a unique or `by` column. [The design](../csv-read-as-meant.md) has the choices.

## Cost

Such a key needs `"null": ""`.

## Tests

`CsvTest`, `keys_in_exponent_form_merge.py`.
