# W51: `{}` as an argument was refused
Status: open

## Found by

The project's own journal admitted it, and a model that tested admitted faults reproduced it.

## How it showed

`"args": [{}]` for `[[?k ?v] ...]` was `invalid` (the check misread_arguments).

## Cause

Any map with no key but `asOf`, `since` or `history` was taken for a database, wherever it stood.

## Fix

The query's `:in` decides: a map is a database only where a source belongs. Two things are left, each as its page of the manual or `--help` states it.
A pair that starts with a unique attribute is a lookup ref, even where two refs could be meant. And `varve query` types an argument by its looks, so
`90210` is a number unless it is quoted.

## Cost

A query with such an argument is read once more. Not measured.

## Tests

`QueryCallTest.aMapIsADatabaseOnlyWhereASourceBelongs`.
