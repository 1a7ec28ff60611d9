# In EDN, `1,250,000.00M` saved 1 and set another attribute

## Found by

A model that used the commands as an adopter would, from the manual alone.

## How it showed

The claim got a reserve of 1, and 0.00 for the attribute whose id was 250.

## Cause

Commas are blanks in EDN, and `Parser` took a number as a map's key for an attribute's id.

## Fix

Such a key is `invalid`, and the message names thousands separators. The writer refuses it, so a request that was saved earlier still gets its reply. A function's result may use ids.

## Not chosen

Refusing it in the reader of EDN would also refuse the maps with numbers as keys that queries give to `get`.

## Cost

A map in a request must name its attributes. `[1,250]` is still a list of two numbers.

## Tests

`BadInputTest.anAmountWithThousandsSeparatorsIsRefused`.
