# The console denied records that exist

## Found by

A model that used the console in a real browser.

## How it showed

Find missed "McDonald Farms" for `mcdonald`, and indexed amounts, dates and booleans. It said that no record had ever had a former name or the word `open`. An exact match, or an id, hid every record that started so. An adjuster was told that a hidden party never existed.

## Cause

Find tried five fixed patterns of capitals, in two types, and its notice claimed more than it had searched. A reference needed a visible fact of its target.

## Fix

Find walks each index a letter at a time, and follows every capital or small form that is there. It searches indexes of every type but references. Its notice says that it left out former values, and that a keyword must be whole. It does not search for those.

A record that an exact match opens names the other matches, and an id alone hides none. An entity with no visible facts shows what refers to it.

## Not chosen

Folding every value would read the whole attribute, and trying every pattern of capitals doubles with each letter.

## Cost

A search makes about two small calls for each letter that some value matches, and the log of reads has each. An exact match now makes them too, after its page is drawn.

## Tests

Five tests of Find and of hidden parties in `truth.test.js`.
