# W53: `longsAsStrings` left some large longs as numbers

## Found by

A model that tested the clients.

## How it showed

2^60 + 1 came as a JSON number in the set of `distinct`, in a column that could also hold ids, and in a conflict's tuple (the check longs_as_numbers).

## Cause

`Longs` did not look into sets or into a conflict's tuples, and left a column of entities alone.

## Fix

It looks into every collection. Where a place may hold ids, a long that is too large for one still becomes a string.

## Cost

None.

## Tests

`QueryCallTest.aLongThatADoubleWouldRoundIsAlwaysAString`.
