# Spark could not load a table with a uuid

## Found by

A model that tried Varve with outside tools.

## How it showed

Spark 4.1.2 refused the whole table: `Illegal Parquet type: FIXED_LEN_BYTE_ARRAY (UUID)`.

## Cause

Spark does not know Parquet's type for a uuid.

## Fix

A new folder has `format` 2, in which a uuid is text. An older folder keeps its format, since its columns must keep their types.

## Cost

DuckDB shows a new folder's uuids as `VARCHAR`. Release 0.5.0 refuses to add to a new folder.

## Tests

`ColumnTypesTest.everyTypeArrivesExactly` and `aFolderOfTheFirstFormatKeepsItsUuidColumns`.
