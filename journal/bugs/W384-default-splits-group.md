# W384: a default with a point split a group

## Found by

A model that tested the fixes of queries.

## How it showed

With the default `10.0M` for a long and any arithmetic on it, 10 and 10.0 were two groups. The default `1.0` made an exact total a double. Release 0.7.0 was right.

## Cause

The fix of W325 kept such a default out of the stored type, so that it would not be divided as a whole number.

## Fix

The default takes the stored type again. It is refused only if it reaches a division that may be one of whole numbers, directly or through other arithmetic.

## Cost

That division needs `bigdec`.

## Tests

Cases in `TypeRulesTest`.
