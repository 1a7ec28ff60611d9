# W356: hexadecimal digits were read as Base64

## Found by

A model that tested loading, and had not written the code.

## How it showed

A SHA-256 was saved as 48 other bytes.

## Cause

All that lacked `\x` was taken for Base64.

## Fix

`Doubts` refuses a column in which no cell can only be Base64. [The design](../csv-read-as-meant.md) has the choices.

## Cost

Such a column must be written with `\x`.

## Tests

`CsvTest`, `hex_read_as_base64.py`.
