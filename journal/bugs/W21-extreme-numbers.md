# W21: aggregates and rounding were wrong at the ends of the numeric types

## Found by

A model that tested queries, pulls and values.

## How it showed

`median` of two large longs was a 500, `avg` and `variance` answered `Infinity`, and `Math/round` changed 2^53 + 1 (the check extreme_numbers).

## Cause

They went through a long sum or a double, unchecked.

## Fix

They work on exact decimals, and a result that no double can hold is `invalid`. `longsAsStrings` covers sets. The median of 1 and 2 is 1.5.

## Cost

A median of whole numbers can now be a double.

## Tests

`ExtremeNumbersTest`, and a row of `QueryCallTest.anIdStaysANumberHoweverItIsRead`.
