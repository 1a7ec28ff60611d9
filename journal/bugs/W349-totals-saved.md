# W349: a row of totals was saved as an entity

## Found by

Its author, and again a model that tested loading.

## How it showed

Four claims in place of three, with twice the reserves. psql's `(3 rows)` was saved too.

## Cause

Each row was judged alone.

## Fix

`Totals` keeps a sum for each column of numbers, and refuses a row that equals it and is unlike a record. That covers a last row, a first subtotal and totals on top. A row of averages alone is not found. [The design](../csv-read-as-meant.md) has the choices.

## Cost

A last row that is such a sum by chance must go in a file of its own.

## Tests

`CsvTest`, `totals_row_saved.py`.
