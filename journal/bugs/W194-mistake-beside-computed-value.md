# W194: contains? hid a wrong type beside a computed value

Found by a model that tested queries.

## How it showed

`[(subs ?number 0 4) ?x] [(contains? #{2024} ?x)]` was empty, where `=` was `invalid`.

## Cause

`Typing.mayEqual` excused whatever met a computed value, but for one special case.

## Fix

A computed type counts as a stored one does, and the special case is deleted. A map may still have a key such as `:else` beside those that fit.

## Test

`MeantAnswersTest`, by eight plans, and `EveryRouteTest`. One case of `GivenValuesTest` pinned the old answer, and was changed.

## Cost

Such queries are `invalid`.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
