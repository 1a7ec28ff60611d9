# W361: an extract that ended where it started repeated rows

## Found by

A model that reproduced what the journal admits.

## How it showed

After a withholding, an extract since t and as of t went to a new folder. Read with the earlier one, it gave a claim twice, once with the withheld value.

## Cause

Rows that are written again replace earlier ones by their later `_t`, and here it was the same. Only an extract to the same folder was refused.

## Fix

Any extract that ends where it starts is refused if it has a row. That also covers the rows that are written again after a restore.

## Cost

It writes the rows before it refuses.

## Tests

`IncrementalTest.anExtractThatEndsWhereItStartsRepeatsNoRow`, and `extract_of_no_change_repeats_rows.py`.
