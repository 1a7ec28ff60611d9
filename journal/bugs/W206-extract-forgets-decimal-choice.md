# After a lost extract, the warehouse rounded amounts

## Found by

A model that used the commands as an adopter would, from the manual alone.

## How it showed

A column had two places. With the folder lost, `--since NUMBER` wrote nine, and the warehouse loaded 200.10 for 200.05.

## Cause

With no manifest to read, the command took the default places.

## Fix

An extract that goes on from no manifest is refused until it has a choice for each exact attribute that existed at its start. `--decimal '*=default'` covers the rest.

## Not chosen

Keeping the choices in the database would make an extract a write, and two warehouses may differ.

## Cost

Such a run needs that option even if nothing was ever chosen.

## Tests

`ColumnTypesTest.aFolderThatWasLostDoesNotGuessTheWarehousesPlaces`.
