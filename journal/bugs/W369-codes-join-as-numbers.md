# W369: one number in a column made two codes join

## Found by

A model that tested Datalog, as a lead.

## How it showed

"007" joined "7", once either column had a number in it.

## Cause

Every text was read in the type of any number among the inputs that met.

## Fix

A text with a leading zero is refused if it would become a number and also meets texts.

## Cost

None was seen.

## Tests

Cases in `TypeRulesTest`.
