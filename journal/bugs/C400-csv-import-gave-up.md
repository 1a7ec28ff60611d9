# C400: an import of CSV gave up after 5 s without a writer

## Found by

A model that checked a record of clients' requests.

## How it showed

It exited after 6 s, where the same rows as JSON waited.

## Cause

The schema was read once, with no patience.

## Fix

It is read with the import's own three minutes, and the command says what it waits for. [The design](../csv-read-as-meant.md) has the choices.

## Cost

With no peer up, it fails after three minutes.

## Tests

`csv_import_gives_up_without_a_writer.py`.
