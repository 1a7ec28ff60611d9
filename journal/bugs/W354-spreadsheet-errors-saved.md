# W354: a spreadsheet's errors were saved as values

## Found by

A model that tested loading, and had not written the code.

## How it showed

`Err:502`, and `#REF!` under another `"null"`, replaced a saved adjuster.

## Cause

The list was short, blanks hid a marker, and any `"null"` switched the check off.

## Fix

Errors are known by their form, after blanks are stripped. Only `"null": ""` lets them pass, and only as strings. [The design](../csv-read-as-meant.md) has the choices.

## Cost

A text such as `#URGENT!` needs that setting.

## Tests

`CsvTest`, `spreadsheet_errors_saved.py`.
