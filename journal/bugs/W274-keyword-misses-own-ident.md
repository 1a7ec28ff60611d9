# W274: a keyword missed itself in :db/ident

Found by a model that tried the fixes of queries.

## How it showed

`[?c :claim/status ?k] (has ?e :db/ident ?k)` found nothing. Release 0.5.0 was right.

## Cause

It came with the second fix of [W239](W239-names-lost-in-rules.md). The mark of an entity's own ident equalled its keyword, but that keyword did not equal the mark. A join asks both ways.

## Fix

Each equals the other.

## Test

One case of `StoredNamesTest.eachHasItsAnswerByAnyPlan`, which failed before.
