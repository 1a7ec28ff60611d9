# L69: a moved component had two parents

## Found by

A model that tested loading, and had not written the code.

## How it showed

By the manual's mapping, an exposure that moved was in both claims, and was deleted with the old one.

## Cause

A parent's column only adds a link, and the recipe did not export the old parent.

## Fix

The writer refuses a keyed row that gives a component a second parent, and names the `retract` column. The recipe has that column. A component that such a row moves also outlives the deletion of its old parent in the same transaction. [The design](../csv-read-as-meant.md) has the choices.

## Cost

A move reads the refs to its component. A new component reads nothing.

## Tests

`KeyedRowsTest`, `CsvImportTest`, `csv_from_postgres.py`, `moved_component_keeps_old_parent.py`.
