# W380: An added row let Varve's own CSV load as duplicates

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

A spreadsheet saved Varve's CSV again, with a new row whose key was `9912348`. Then `'0012345` was saved beside `0012345`.

## Cause

One cell with no apostrophe settled its column, and without a byte order mark only keys were watched.

## Fix

In a key only a year such as `'95` can be settled. In any other column, an apostrophe before three digits, or a plus and a digit, is a fault.

## Cost

Such a text needs `"null": ""`.

## Tests

`CsvTest`.
