# L68: quotes swallowed rows, and escapes were saved as text

## Found by

A model that tested loading, and had not written the code.

## How it showed

Of six rows from `COPY` without `CSV`, three were saved. `\n` was saved as two characters, and `"As is"` lost its quotes.

## Cause

Every file was read by RFC 4180.

## Fix

`Quoting` watches files with tabs or bars. It refuses a quoted cell that holds whole rows, quoting that no writer of CSV would do, and backslashes that are all `COPY`'s escapes. [The design](../csv-read-as-meant.md) has the choices.

## Cost

A sound file with tabs whose only backslashes are like `C:\new` needs `"null": ""`.

## Tests

`CsvTest`, `csv_from_postgres.py`, `copy_text_misread.py`, `tsv_quote_swallows_rows.py`.
