# W48: some saved keywords were printed as EDN that Varve could not read

## Found by

A model that tested the clients.

## How it showed

`varve log --edn` failed for good on a page with `code/4711` or `statut/clôturé` (the check edn_keywords).

## Cause

`Keyword` allows more than the EDN library's scanner, and Java and `:as` can make any keyword. All were printed bare.

## Fix

The reader scans keywords itself, and takes every one that can be saved. One that is no EDN is printed as `#keyword "code/4711"`.

## Cost

Another EDN reader needs a handler for that tag, where it failed before.

## Tests

`EdnTest.aKeywordComesBackWhateverItsName` and `aKeywordThatCanBeSavedCanBeWrittenBare`.
