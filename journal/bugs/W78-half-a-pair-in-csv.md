# W78: half a surrogate pair became `?` in CSV

## Found by

A model that tested queries, pulls and values. It was a row of C49.

## How it showed

`subs` cut an emoji in two, and the cell had a question mark in its place. JSON and EDN escape such a half.

## Cause

UTF-8 has no form for it, and CSV has no escapes.

## Fix

The answer fails as `invalid`, with the message that a write of such a text gets.

## Cost

One more pass over each text. Not measured.

## Tests

`CsvTest.halfASurrogatePairIsRefusedAndNotChanged`.
