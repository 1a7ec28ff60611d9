# W187: amounts that were sent as strings were compared as texts

Found by a model that tested queries.

## How it showed

Beside a computed amount, the lower of `"900.00"` and `"1000.00"` was the second.

## Cause

`Typing.fit` read an input only in stored types.

## Fix

A text that fits no stored type is read as the computed number that it meets, or as the instant that a function of dates takes it for.

## What was tried or rejected

Reading the text as a number everywhere would have made `(str ?month)` of `"03"` give `"3"`. A function of texts therefore gets its own copy. A first version also made `(max ?count "3")` a decimal, which an older test caught: beside a computed number, `min` and `max` still read the text in the type that the row has.

## Test

`MeantAnswersTest`, by eight plans.

## Cost

Such an input comes back from `:find` as a number, as one that meets a stored number does. So the year `"2024"` is `2024` in JSON.
