# W323: a spec kept an attribute that was retracted by its new name

## Found by

A model that reproduced what the journal had admitted.

## How it showed

After a rename, retracting the attribute from `db.entity/attrs` by its new name was saved, and the spec still needed it.

## Cause

A spec holds each name as it was written, and a retraction compared keywords.

## Fix

A retraction finds the held names by the attribute that they stand for, in the place where [constraints](W313-a-constraint-dropped-in-other-words.md) are found by what they ask for.

## Cost

None.

## Tests

`ExtensionTest.aSpecLetsGoOfAnAttributeByAnyOfItsNames`, and `testing/checks/spec_keeps_a_renamed_attribute.py`.
