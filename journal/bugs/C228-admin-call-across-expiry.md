# An admin's call that began before its token expired was `forbidden`

## Found by

A model that tested the rights.

## How it showed

Across a transactor's restart an ordinary write was saved, and a change of the schema got 403.

## Cause

The writer judged the token at the moment of its check.

## Fix

Each offer has its call's age, and the writer judges the token as of the call's start.

## Cost

The age is the peer's word, so it counts for five minutes at most. A peer can use an expired admin's token for that long, and an older call is `unauthorized`.

## Tests

`OneOfferTest.aCallThatBeganBeforeItsTokenExpiredOutlastsAFailover`; `SignInTest`.
