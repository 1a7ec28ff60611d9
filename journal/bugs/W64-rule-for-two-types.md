# W64: a rule that was used for attributes of two types lost rows

## Found by

A model that tested the fixes of queries.

## How it showed

A rule with the wildcard `[(= ?wanted "any")]` worked for a keyword attribute and for a string attribute, but gave no rows when one query used it
for both. 27db993 gave them all.

## Cause

Since the fix of W4, a rule's constant is typed once for all its uses. It stayed `"any"`, one argument became `:any`, and two given values were
compared as they stood.

## Fix

A rule's constant that meets several types is marked (`Given.varies`). In a comparison, a join or `contains?` it takes the type of the given
value on the other side, as it already took that of a stored one. Other functions still get it in one type.

## Cost

A byte more for a given value in a query's scratch file. Not measured.

## Tests

`TypingTest.aRulesConstantTakesTheTypeOfEachUse`.
