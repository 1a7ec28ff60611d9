# W195: the argument 8.0 became a long everywhere

Found by a model that tested queries.

## How it showed

100 divided by `8.0` was 12.5, and 12 once the query had `(not [?c :claim/days ?k])`.

## Cause

Functions saw an input in the nearest type that it met, whichever clause that was in.

## Fix

A function gets a copy of its own (`BodyChecker.operand`). Arithmetic never loses a fraction. A number takes no type from a clause that need not match it, so `8` also stays whole beside a `not` of a decimal.

## Test

`MeantAnswersTest`, by eight plans.

## Cost

Those quotients change. A number that has to match a decimal attribute is still a decimal.
