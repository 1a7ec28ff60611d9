# C418: no history could be extracted after an attribute went from many values to one

## Found by

A model that tested the operator's tools.

## How it showed

A claim had two adjusters, one was retracted, and the attribute was changed to one value. Every later `varve extract --history` failed, for all tables.

## Cause

The attribute had become a column, and `TableRows` refused a version of a row with two values in one column.

## Fix

In a history, an attribute that ever had many values also keeps its own table, whose name was still reserved, with every value. Its column is null while an entity had several.

Moving it out of the column would have broken the readers of extracts that worked. A row for each value would have counted the row's other columns twice.
SQL has no such table, so it still refuses the history of that entity.

## Cost

Such an attribute is read and written twice, and counts twice in the manifest's `facts`.

## Tests

`FilteredExtractTest.aHistoryKeepsEveryValueOfAnAttributeThatWentFromManyToOne`, and `history_extract_stops_for_good.py`.
