# L67: rows with an empty identity cell became one entity

## Found by

A model that tested loading, and had not written the code.

## How it showed

With `"null": "#N/A"`, as the refusal advised, three parties with no email became one.

## Cause

Any `"null"` made empty cells texts, and `""` then upserted.

## Fix

Under a spreadsheet's error an empty cell has no value. A blank identity is a fault under every setting. [The design](../csv-read-as-meant.md) has the choices.

## Cost

Such rows make other requests than in 0.7.0, so a run that goes on also accepts the former one.

## Tests

`CsvTest`, `CsvImportTest`, `blank_cells_merge_rows.py`.
