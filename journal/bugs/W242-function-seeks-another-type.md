# W242: a function's search for a value of another type found nothing

## Found by

A model that tested functions and rights on a cluster saw it once. The test below repeated it.

## How it showed

In a function, `lookup(a, "7")` on a `long` attribute found no holder, though a lookup ref of the same text does. Scans and histories by value did the same. Arguments come as the caller wrote them, so a check for a duplicate could pass.

## Cause

These reads passed their values to the index as they were, and values of two types are never equal.

## Fix

A function's or a spec's value is converted to the attribute's type, or is `invalid`. That goes for tuples' slots and the names of refs too. A bound that has the type stays as it is, so `Instant.MAX` and the start of a tuple still bound a range.

## Cost

Each such read looks its attribute up. A bound of another type, which sorted before or after every value, is now converted or refused.

## Tests

`FunctionReadsTest`.
