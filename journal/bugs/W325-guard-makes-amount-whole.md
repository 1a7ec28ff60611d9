# W325: a guard made a given amount whole

## Found by

A model that tested Datalog.

## How it showed

Beside `(> ?a 0)`, "1000.00" / 12 gave 83.

## Cause

The text was narrowed to the type of the constant that it was compared with.

## Fix

A text with a point, or in arithmetic, is a decimal. A default that would be divided as a whole number is refused, and a bound of `min` or `max` is widened. [The design](../totals-and-inputs.md) has more.

## Cost

An input that is compared with a float, and is in arithmetic too, may have to be passed twice.

## Tests

`HarmlessChangeTest`, and cases in `TypeRulesTest`.
