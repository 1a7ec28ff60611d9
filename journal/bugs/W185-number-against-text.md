# W185: a number that met a text was not refused

Found by a model that tried Varve as an adopter would, and one that read the checker.

## How it showed

With `12345` for a postal code, `contains?`, `not`, `or`, `get-else`, `ground`, `tuple` and rules found nothing. An exclusion excluded nothing.

## Cause

`Typing.isMistake` excused every number that the caller had written, since numbers of two types may be compared. `Checks` caught one only beside a pattern of its own body.

## Fix

A number is excused only where it meets numbers. The [last pass](../last-pass.md) refuses one that fits some clause and never another.

## Test

`MeantAnswersTest`, by eight plans, and `EveryRouteTest`.

## Cost

Such queries are `invalid`.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
