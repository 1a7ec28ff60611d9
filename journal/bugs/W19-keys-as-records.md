# W19: `:keys` with a namespace gave records of nulls

## Found by

A model that tested the commands.

## How it showed

`:keys claim/number claim/reserve` gave `Line[number=null, reserve=null]` (the check keys_as_records).

## Cause

`RecordShape` guessed from a slash in any key that a map was a pulled entity, in which a missing key is no value.

## Fix

A row with named columns is known by its class, `KeyedRow`. Each component needs a column of its own name or its attribute's, or the query is
`invalid`.

## Cost

None.

## Tests

`RecordsTest.aColumnWithANamespaceIsFoundOrMissed`.
