# W186: a text against a boolean, or a misshapen key, found nothing

Found by a model that read the checker.

## How it showed

`[(= ?added "false")]` was empty. So was a composite key that was built with its slots swapped or with one missing.

## Cause

The fifth place of a pattern and the result of a comparison had no type, and nothing compared the slots or the lengths of tuples.

## Fix

Both places are booleans. The [last pass](../last-pass.md) knows each tuple's length and slots.

## Test

`MeantAnswersTest`, by eight plans, and `EveryRouteTest`.

## Cost

Such queries are `invalid`.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
