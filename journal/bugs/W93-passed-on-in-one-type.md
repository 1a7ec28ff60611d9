# W93: a given value that is passed on serves only one of two attribute types
Status: open

## Found by

A model that fixed W76 and W80, by reading.

## How it showed

`"hail"` finds a keyword and a string in the two branches of an `or`, as an argument or straight from a list of tuples. If it first comes out of a
function such as `first`, or out of a rule that reads the list, it finds only the string. It was seen only in a test.

## Cause

A function's result and a rule's answer are plain values, with the one type that was chosen before the run.

## Fix

None yet. Such values would have to stay given, and every other clause with their variable would have to wait for them, through rules too. A rule that
needs other variables first cannot always run that early. No attempt was built.

Until then, bind the value in `:in`, or match the list in the query's own body.

## Cost

None.

## Tests

`GivenValuesTest.aValueThatIsPassedOnServesAttributesOfTwoTypes` is expected to fail.
