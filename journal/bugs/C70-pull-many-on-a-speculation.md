# C70: `pullMany` on a speculation refused an attribute that the speculation made

## Found by

A model that tested the meaning of transactions and queries, by reading.

## How it showed

Two or more entities, of which one was a lookup ref by such an attribute, gave `unknown attribute`. `pull` of each answered.

## Cause

Lookup refs are fetched ahead from the saved value, whose schema refused the name.

## Fix

Fetching ahead passes over a name that it does not know. Resolving still refuses an unknown one.

## Cost

None.

## Tests

`RecordsTest.aSpeculationPullsManyByAnAttributeOfItsOwn`.
