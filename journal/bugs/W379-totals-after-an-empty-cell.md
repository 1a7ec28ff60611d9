# W379: Totals were saved if an earlier record had an empty cell

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

Subtotals, a total with a row under it, and a total of rounded amounts were saved as claims, if one claim had no status.

## Cause

A row lacked a key only if it had the first empty cell of some column.

## Fix

So does the first row with a word for a key, if it has no other text. Among keys that are words, a bare row counts if its sum is unlikely by chance.

## Cost

None measured.

## Tests

`CsvTest`.
