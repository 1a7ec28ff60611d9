# W389: one blank cell let amounts be ordered as texts

## Found by

A model that tested the fixes of queries.

## How it showed

"90.00" was over "500.00" if the list also had "".

## Cause

The order was checked only if every text read as a number.

## Fix

The texts that read as numbers are checked, whatever the others are.

## Cost

Codes such as "9", "10" and "A1" need `str` to be ordered as texts.

## Tests

Cases in `TypeRulesTest`.
