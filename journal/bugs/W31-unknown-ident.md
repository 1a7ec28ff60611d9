# W31: an unknown ident matched nothing

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

`(not [?c :claim/status :status/clsoed])` kept every claim, and so did a status's new name as of a date before the rename (the check unknown_ident).

## Cause

An ident was looked up only in the schema of the basis, and "none" meant "matches nothing".

## Fix

In a query, `Db.entity` treats idents as attributes are treated: a later name counts, a later entity matches nothing, and one that is unknown today is
`invalid`. Pulls still ask the basis alone. They answer null for an unknown ident, and that past answer must not change when the name is given.

## Cost

`entid` of a given ident that is unknown is now an error. `[?e :db/ident :name]` tests for one.

## Tests

`TypingTest.anIdentThatIsUnknownTodayIsAnError` and `anIdentsLaterNameReadsThePastAndALaterIdentMatchesNothing`.
