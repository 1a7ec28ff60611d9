# W82: `get` missed a map's key that came from a function

## Found by

A model that tested the core.

## How it showed

`(get {"2023" 2} ?year)` found nothing for the result of `year`, though `contains?` did (the check computed_key_of_a_map).

## Cause

`get` looked its key up as it was, and keys are typed beforehand only if they meet an attribute.

## Fix

`get` and `contains?` find a key in one way. Only a caller can write a map or a set, so the keys of one that was taken out of another count as given
too.

The first version found a key such as `:else` for -1, which stands for "no entity". `contains?` and `=` had that fault already, and all three are mended.

## Cost

A key that is not found is compared with each of the map's. Not measured.

## Tests

`GivenValuesTest.aGivenValueTakesTheTypeThatItMeetsInEachRow`.
