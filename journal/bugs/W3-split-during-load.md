# W3: a total counted rows twice during large writes

## Found by

A model that tested queries, pulls and values.

## How it showed

A sum as of a fixed t answered 29,404 for 19,932 while large transactions were committing (the check split_during_load).

## Cause

`Split` found each cut by a search of its own over estimates, which count facts after the basis. When they rose between two searches, a later cut lay
below an earlier one, and two parts read the same entities.

## Fix

Each cut is at least the one before, so the ranges tile the ids whatever the estimates say.

## Cost

None.

## Tests

`SplitTest` raises the estimates after each of the first 40 calls.
