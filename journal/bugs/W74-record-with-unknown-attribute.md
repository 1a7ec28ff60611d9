# W74: in a query, a record with an unknown attribute was filled with nulls

## Found by

A model that tested the clients.

## How it showed

`db.query` of `[*]` into a record with a misspelt component gave null or an empty list for it (the check record_with_unknown_attribute).

## Cause

Only the record's own pattern checked its attributes.

## Fix

A component that finds no value must stand for an attribute of the schema, or for a key that the pattern gave with `:as`. A name that is newer than
the database value is looked for in the query's other sources, since the first fix refused an attribute that only a speculation has, and then in today's schema.

## Cost

Some look-ups in the schema for each missing value. Not measured.

## Tests

`RecordsTest.aRecordMayNameAnAttributeThatOnlyASpeculationHas`, `anUnknownAttributeIsRefusedWhateverThePattern` and `aValueIsReadIntoARecordWhoseAttributeCameLater`.
