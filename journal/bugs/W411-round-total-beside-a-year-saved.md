# W411: a round total beside a year was saved

## Found by

A model that tested the third fixes of totals, imports and SQL.

## How it showed

`Grand Total,All,57000,2024` was saved under the keys C-1 to C-4.

## Cause

A word among numbered keys was a total only if all its numbers were sums.

## Fix

In the last row, under three or more, one sum is enough.

## Cost

Such a row that is data needs a file of its own.

## Tests

`CsvTest`, and `round_total_beside_a_year_saved.py`.
