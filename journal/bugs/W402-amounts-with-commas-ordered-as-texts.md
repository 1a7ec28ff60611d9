# W402: given amounts with commas were ordered as texts

## Found by

A model that tested the second fixes.

## How it showed

The `max` of "1,000.00" and "90.00" was "90.00".

## Cause

An order of texts is refused if it would differ as numbers, but a text with a comma was no number.

## Fix

That check also reads thousands separators and a decimal comma.

## Cost

Such texts need `str` to be ordered as texts.

## Tests

Cases in `TypeRulesTest`.
