# C89: a long text that was matched with any attribute was `too-large`

## Found by

A model that tested the core, once.

## How it showed

`[?c ?a ?v]` with a text of 3,000 characters failed with "more than 1024 digits" if the schema had a decimal.

## Cause

A value is tried in each type that it may meet, and only `invalid` counted as not fitting.

## Fix

Being too large for a type counts as not fitting it.

## Cost

None.

## Tests

`GivenValuesTest.aTextThatIsTooLongForANumberStillMatchesAText`.
