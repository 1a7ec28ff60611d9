# W99: an answer as of t gained a row once a name that it pulls was given

## Found by

A model that tested the fixes of queries.

## How it showed

A query that compared an unknown name with any attribute's values, and pulled it, had one row and later two (the check pull_of_a_later_name).

## Cause

Typing took a pulled argument to have been checked against today's names, like one in a data pattern. Nothing checks it.

## Fix

A pull no longer counts as such a check.

## Cost

None.

## Tests

`GivenValuesTest.anAnswerStaysWhenANameThatItPullsIsGiven`.
