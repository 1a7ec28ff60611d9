# W351: `12.500` was saved as 12.5

## Found by

A model that tested loading, and had not written the code.

## How it showed

A German sheet that was saved with commas gave reserves a thousand times too small.

## Cause

Such a cell was doubted only beside other separators.

## Fix

`Doubts` refuses it beside any separator, unless another cell of its column proves the point decimal. [The design](../csv-read-as-meant.md) has the choices.

## Cost

A column that has only cells such as `1.125` needs `"decimal": "."`.

## Tests

`CsvTest`, `thousands_point_in_comma_file.py`.
