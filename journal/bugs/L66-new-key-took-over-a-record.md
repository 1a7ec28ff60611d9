# L66: a row with a new key took over another record

## Found by

A model that tested loading, and had not written the code.

## How it showed

Party 2 shared an email, a second identity, with party 1. One party was left, with id 2, and party 1's claim named it.

## Cause

The key was a plain entry of a map, so every identity value upserted.

## Fix

The loader marks keyed rows, and the writer lets only the key find the entity. A taken second value is a `unique` conflict. [The design](../csv-read-as-meant.md) has the choices.

## Cost

A keyed row no longer adopts an entity that has the second value and no key. Make that column the key to do so.

## Tests

`KeyedRowsTest`, `CsvImportTest`, `new_key_takes_over_a_record.py`.
