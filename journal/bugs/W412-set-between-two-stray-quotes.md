# W412: a `SET` between two stray quotes was lost with no refusal

## Found by

A model that tested the third fixes of totals, imports and SQL.

## How it showed

After a message with `'O'Brien'` on both sides of `SET varve.as_of`, or with `$$` before it, the next query read today.

## Cause

The quotes were taken out only if they did not balance, and dollar quotes never.

## Fix

They are also taken out if a text runs into a word, and so are dollar quotes.

## Cost

None that was seen.

## Tests

`BasisTest`, and `set_between_two_stray_quotes.py`.
