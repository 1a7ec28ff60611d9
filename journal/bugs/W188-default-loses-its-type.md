# W188: a default lost its type

Found by a model that tested queries.

## How it showed

As of a moment before its decimal attribute, the default 80 stayed a long, so a share was 0 and not 0.8. The default `0.0` stayed a double, and made a sum inexact.

## Cause

Types came from the schema of the basis. And a double never fitted a decimal, as in [W184](W184-computed-number-inside-not.md).

## Fix

Types come from today's schema (`Db.attributeEver`). That is stable, since a type never changes, and the query was `invalid` until the attribute existed. The later attribute's id is not used, since a speculative attribute may have the same one.

## Test

`MeantAnswersTest`, by eight plans.

## Cost

A value that does not fit a later attribute is now `invalid` in the past too.
