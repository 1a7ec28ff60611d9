# W344: a `char(n)` parameter kept its blanks

## Found by

A model that tested Varve against what it relies on.

## How it showed

A padded key found no row.

## Cause

It was taken for text. PostgreSQL drops its blanks where it meets text, and keeps them where it is shown.

## Fix

One that ends in a blank is refused with 0A000. Trimming it would make `SELECT ?` wrong.

## Cost

The caller must trim it.

## Tests

`ProtocolTest`, and `char_parameter_keeps_its_blanks.py`.
