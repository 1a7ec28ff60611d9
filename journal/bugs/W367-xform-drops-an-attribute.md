# W367: `:xform` left out an attribute

## Found by

A model that tested Datalog, as a lead.

## How it showed

`:xform keyword` of a many-valued attribute, or `:xform name` of a number, gave no key and no error.

## Cause

A transform gave null for what it could not take.

## Fix

The pattern is refused when it meets the schema.

## Cost

None was seen.

## Tests

`PullTest.aTransformThatCouldOnlyDropItsValuesIsRefused`.
