# W353: Varve's own CSV loaded back as new records

## Found by

A model that tested loading, and had not written the code.

## How it showed

`'0012345` was saved beside `0012345`.

## Cause

The writer of CSV adds an apostrophe, and the reader kept it.

## Fix

`Doubts` refuses a cell that is just what that writer would make, in a key's column or in a file that starts with a mark or a quote. [The design](../csv-read-as-meant.md) has the choices.

## Cost

Such a text needs `"null": ""`. W380 made this stricter.

## Tests

`CsvTest`, `own_csv_loads_wrongly.py`.
