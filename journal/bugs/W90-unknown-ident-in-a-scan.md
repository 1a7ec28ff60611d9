# W90: a scan or a history by a misspelt or later ident gave an empty answer

## Found by

A model that tested the core.

## How it showed

`/v1/datoms` by `:status/opne`, or as of a past t by a status's new name, ended with no rows (the check unknown_ident_in_datoms). So did a history and
a diff.

## Cause

The fix of W31 covered only queries.

## Fix

Scans, ranges, histories, diffs and exports read idents as queries do: a later name counts, a later entity matches nothing, and one that is unknown
today is `invalid`. Pulls still answer null.

## Cost

None.

## Tests

`EmptyAnswersTest.aScanOrAHistoryRefusesAnUnknownIdentAndTakesALaterName`.
