# C423: Ordinary tables were refused as having totals

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

Four levels numbered 0 to 3, keyed by words, were refused whole.

## Cause

Every last row with no digit in its key was unlike the others, and one small sum was enough.

## Fix

A sum that is small or round counts only if all the row's numbers are sums. A full row must then also have at most one label, and three terms above it.

## Cost

A full last row of round totals with two labels, among keys that are all words, is read as data.

## Tests

`CsvTest`.
