# W184: a computed double matched nothing inside not or or

Found by a model that tested queries.

## How it showed

After `[(* ?reserve 0.5) ?half]`, a claim met both `[?c :claim/paid ?half]` and its negation.

## Cause

Beside its call, a result was converted by value. Inside a rule it was read as an input is, and `Coercion` takes no double for a decimal or a long.

## Fix

Every conversion that may leave a value as it is first reads a double by value (`Inputs.byValue`). The same gap was in the members of `range`, in a tuple's slots, in `contains?` and beside a variable attribute.

## Test

`MeantAnswersTest`, by eight plans, and `EveryRouteTest`.

## Cost

A double that is given beside a variable attribute now also finds the equal long or decimal.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
