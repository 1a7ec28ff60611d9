# W20: a record read before a rename had empty children

## Found by

A model that tested queries, pulls and values.

## How it showed

`asOf(t).pull(Claim.class, ...)` gave `Party[name=null]` under a ref that was renamed after t (the check renamed_ref).

## Cause

The new name was looked up in the past schema only, so the attribute was taken for no ref.

## Fix

The newest schema gives the type of a name that the past one lacks.

## Cost

None.

## Tests

`RecordsTest.aRenamedAttributeIsReadByEitherNameOnAnyDate`.
