# W398: CSV saved a row of totals, and dropped quotations' quotes

## Found by

A model that tested the second fixes of loading.

## How it showed

`Grand Total,All,57000` was saved under the keys C-1 to C-4. `COPY`'s text lost its quotes if two columns had quotations.

## Cause

The fixes of [C423](C423-ordinary-table-taken-for-totals.md) and [C424](C424-sound-tabs-refused.md) let too much through.

## Fix

A row whose key is the first word among numbered keys is a total if all its numbers are sums and one is over 20.
Quoted cells with blanks no longer show a writer's habit, in any number of columns. A quoted word with a letter beyond ASCII still does.

## Cost

More of SQLite's files with tabs or bars need commas or `"null": ""`. A full row of round totals among keys that are all words is still read as data, since 100, 200, 300, 600 is data too.

## Tests

`CsvTest`, and `csv_doubts_weakened.py`.
